package payoutcsv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const address = "0x52908400098527886E0F7030069857D2E4169EE7"

func TestIDsDoNotDependOnTheDialect(t *testing.T) {
	for _, text := range []string{
		"address,amount\n@,5\n@,7\n",
		"\ufeffMarch salaries\r\n\r\nName;Amount;Address\r\n\"Ada; L.\";5;" + strings.ToLower(address) + "\r\n;;\r\nAda;\"7\"; @\r\n",
	} {
		payouts, err := Read(strings.NewReader(strings.ReplaceAll(text, "@", address)))
		require.NoError(t, err)
		require.Len(t, payouts, 2)
		assert.Equal(t, address+" 5, "+address+"#2 7", fmt.Sprintf("%s %s, %s %s", payouts[0].ID, payouts[0].Value, payouts[1].ID, payouts[1].Value))
	}
}

func TestAmbiguousRowsAreRefusedWithTheirLine(t *testing.T) {
	for row, expected := range map[string]string{
		address + ",250,000":                  "line 2: 250,000 may be one number",
		address + ",3.1E+21":                  `line 2: amount "3.1E+21" is in scientific notation`,
		address + ",-5":                       `line 2: amount "-5" is invalid`,
		"0x" + strings.Repeat("0", 40) + ",5": "is the zero address",
		"":                                    "no row",
	} {
		_, err := Read(strings.NewReader("address,amount,note\n" + row))
		assert.ErrorContains(t, err, expected)
	}
}

func TestMemoColumnBecomesTheMemo(t *testing.T) {
	text := "Memo,address,amount\n\"Março, rent\",@,5\n,@,7\n"
	payouts, err := Read(strings.NewReader(strings.ReplaceAll(text, "@", address)))
	require.NoError(t, err)
	assert.Equal(t, "Março, rent", string(payouts[0].Memo))
	assert.Nil(t, payouts[1].Memo)

	_, err = Read(strings.NewReader("address,amount,memo\n" + address + ",5,Mar\xe7o\n"))
	assert.ErrorContains(t, err, "line 2: memo")
	_, err = Read(strings.NewReader("address,amount,memo,Memo\n" + address + ",5,a,b\n"))
	assert.ErrorContains(t, err, "two memo columns")
}

func TestRowOfAnotherAssetIsRefused(t *testing.T) {
	const asset = "0x20c0000000000000000000000000000000000001"
	for column, cell := range map[string]string{"asset": asset, " Token Address": asset, "CURRENCY": "USD"} {
		text := fmt.Sprintf("%s,address,amount\n,@,1\nNative,@,2\n0x%040d,@,3\n%s,@,4\n", column, 0, cell)
		_, err := Read(strings.NewReader(strings.ReplaceAll(text, "@", address)))
		assert.ErrorContains(t, err, fmt.Sprintf("line 5: %s is %q", strings.ToLower(strings.TrimSpace(column)), cell))
	}
}
