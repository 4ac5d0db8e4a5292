package allocation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// expandAddresses replaces $A with an address in EIP-55 form, and $B with one in lower case.
var expandAddresses = strings.NewReplacer(
	"$A", "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "$B", "0xfb6916095ca1df60bb79ce92ce3ea74c37c5d359",
).Replace

const plainFile = "address,balance\n$A,1000000000000000000000001\n$B,0\n"

func TestReadCSVAcceptsSpreadsheetVariants(t *testing.T) {
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandAddresses(plainFile))
	require.NoError(t, err)
	for name, contents := range map[string]string{
		"plain":               plainFile,
		"BOM and CRLF":        "\ufeff" + strings.ReplaceAll(plainFile, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(plainFile, "\n", "\r"),
		"UTF-16":              utf16File,
		"no final newline":    strings.TrimSpace(plainFile),
		"semicolons":          "sep=;\n" + strings.ReplaceAll(plainFile, ",", ";"),
		"tabs":                "name\taddress\tbalance\n\t$A\t1000000000000000000000001\nDoe, J\t$B\t0\n",
		"quotes":              `"Address","Balance"` + "\n" + `"$A", "1000000000000000000000001"` + "\n" + `"$B","0"`,
		"padding":             " address , balance\u00a0\n $A ,1000000000000000000000001 \n$B,\t000\n",
		"blank rows":          "\n,,\naddress,balance,\n \n$A,1000000000000000000000001,\n,,\n$B,0,\n\n",
		"title":               "Opening balances; January,\n\n" + plainFile,
		"title with address":  "Payroll; address; March\n" + plainFile,
		"title with payer":    "Paid from,$B\n0x prefixes are required\n" + plainFile,
		"title with quotes":   "\"March\" payroll, 24\" screens\n" + plainFile,
		"header of two lines": "\"Full\nname\",address,balance\n,$A,1000000000000000000000001\n,$B,0\n",
		"note with address":   "address,balance,note\n$A,1000000000000000000000001,\"Moved, see\n$B, closed\"\n$B,0,\n",
		"note of delimiters":  "address,note,balance\n$A,\",\",1000000000000000000000001\n$B,\", and so on,\",0\n",
		"dates":               "address,balance,date\n$A,1000000000000000000000001,10/01/2027\n$B,0,2027-01-10\n",
		"other columns":       "balance,name,address,note\n1000000000000000000000001,\"Doe,\nJ\",$A\n0,,$B,x\n",
	} {
		rows, err := ReadCSV(strings.NewReader(expandAddresses(contents)))
		if !assert.NoError(t, err, name) {
			continue
		}
		require.Len(t, rows, 2, name)
		require.Equal(t, []Row{
			{Address: common.HexToAddress(expandAddresses("$A")), Balance: *uint256.MustFromDecimal("1000000000000000000000001"), Line: rows[0].Line},
			{Address: common.HexToAddress(expandAddresses("$B")), Line: rows[1].Line},
		}, rows, name)
	}
}

func TestReadCSVNamesLineOfError(t *testing.T) {
	const header = "address,balance\n"
	for contents, expected := range map[string]string{
		"":                               "line 1: no header",
		"wallet,amount\n$A,1\n":          "line 1: no header",
		"$A,1\n" + header:                "line 1: an account precedes the header",
		"address,balance,Balance\n":      "line 1: the header has two balance columns",
		header + "$A,1\n\n$B,2\n$A,3\n":  "line 5: duplicate address $A, first on line 2",
		header + "$A0,1\n":               `line 2: address "$A0" is invalid`,
		header + "$A,1\nTotal,1\n":       `line 3: address "Total" is invalid`,
		header + ",1\n":                  `line 2: address "" is invalid`,
		header + "$A\n":                  "line 2: balance is empty",
		header + "$A,1E+24\n":            `line 2: balance "1E+24" is in scientific notation`,
		"address;balance\n$A;1,23e+24\n": `line 2: balance "1,23e+24" is in scientific notation`,
		header + "$A,1,000\n":            "line 2: 3 cells, but the header has 2",
		header + "$A,\"1,000\"\n":        `line 2: balance "1,000" is invalid`,
		header + "$A,1.000\n":            `line 2: balance "1.000" is invalid`,
		header + "$A,-1\n":               `line 2: balance "-1" is invalid`,
		header + "$A,0x10\n":             `line 2: balance "0x10" is invalid`,
		header + "$A,\"1\"2\n":           "parse error on line 2",

		header + "$A," + strings.Repeat("9", 78):                  "exceeds 2^256-1",
		header + "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee,1\n": "line 2: address 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAee fails its EIP-55 checksum",
	} {
		_, err := ReadCSV(strings.NewReader(expandAddresses(contents)))
		require.ErrorContains(t, err, expandAddresses(expected), contents)
	}
}

func FuzzReadCSV(f *testing.F) {
	f.Add(expandAddresses(plainFile))
	f.Add(expandAddresses("title\r\n\"balance\";x;Address\r\n7;;$A\r\n"))
	f.Fuzz(func(t *testing.T, contents string) {
		rows, err := ReadCSV(strings.NewReader(contents))
		if err != nil {
			require.ErrorContains(t, err, "line ")
			return
		}
		canonical := "address,balance\n"
		for index := range rows {
			canonical += fmt.Sprintf("%s,%s\n", rows[index].Address, rows[index].Balance.Dec())
			rows[index].Line = index + 2
		}
		reread, err := ReadCSV(strings.NewReader(canonical))
		require.NoError(t, err)
		require.Equal(t, rows, reread)
	})
}

func TestReadCSVRefusesANumberThatACommaSplits(t *testing.T) {
	const header = "address,balance,note,owner\n"
	for contents, expected := range map[string]string{
		header + "$A,250,000\n":                         "line 2: 250,000 may be one number",
		header + "$B,7,x\n$A,250,000,rent\n":            "line 3: 250,000 may be one number",
		header + "$A,1,250,000.50\n":                    "line 2: 1,250 may be one number",
		header + "$A,1,250 USD\n":                       "line 2: 1,250 may be one number",
		header + "$A,1,250k\n":                          "line 2: 1,250 may be one number",
		header + "$A,1,250.-\n":                         "line 2: 1,250 may be one number",
		header + "$A,1,250/-\n":                         "line 2: 1,250 may be one number",
		header + "$A,2500,50€\n":                        "line 2: 2500,50 may be one number",
		"address,limit,balance,note\n$A,$1,500,2500\n":  "line 2: 1,500 may be one number",
		header + "$A,2,50,000\n":                        "line 2: 2,50 may be one number",
		"address,balance,Note\n$A,2500,50\n$B,3,17\n":   "line 2: 2500,50 may be one number",
		"address,balance,branch\n$A,2500,50\n$B,3,17\n": "line 2: 2500,50 may be one number",
		header + "$A,0,125\n":                           "line 2: 0,125 may be one number",
		header + "$A,2500,125\n":                        "line 2: 2500,125 may be one number",
		header + "$A,2500,00\n":                         "line 2: 2500,00 may be one number",
		header + "$A,2500,50\n$B,7\n":                   "line 2: 2500,50 may be one number",
		header + "$B,7,x\n$A,2500,5\n":                  "line 3: 2500,5 may be one number",
		"address,limit,balance,note\n$A,1,000,2500\n":   "line 2: 1,000 may be one number",
	} {
		_, err := ReadCSV(strings.NewReader(expandAddresses(contents)))
		assert.ErrorContains(t, err, expected, contents)
	}
	for _, contents := range []string{
		header + `$A,"250",100`, header + `$A,250,"100"`, "address,balance,branch\n$A,250,\"1\"\n$B,3,\"17\"\n", header + `$A,250,"50"`, header + "$A,250,2024\n",
		"address;balance;branch\n$A;250;100\n", "address,branch,balance\n$A,1,250\n", "address,branch,balance,note\n$A,1,250,x\n",
	} {
		rows, err := ReadCSV(strings.NewReader(expandAddresses(contents)))
		require.NoError(t, err, contents)
		require.Equal(t, "250", rows[0].Balance.Dec(), contents)
	}
}

func TestReadCSVRefusesStrayQuotesThatEncloseCells(t *testing.T) {
	for _, contents := range []string{
		"address,balance,note\n$A,1,\"\n$B,2,\"\n",
		"address;balance;note\r\n$A;1;\"big\r\n$B;2;screen 24\"\r\n",
		"note\taddress\tbalance\n\"\t$A\t1\n\"\t$B\t2\n",
		"address,team,site,balance,hours\n$A,\",\",2500,\"8\"\n",
		"Title\naddress,balance,\"note\n$A,1,x\"\n$B,2\n",
	} {
		_, err := ReadCSV(strings.NewReader(expandAddresses(contents)))
		require.ErrorContains(t, err, "line 2: the quote", contents)
	}
}
