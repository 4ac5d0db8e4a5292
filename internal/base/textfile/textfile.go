// Package textfile reads text as editors and shells save it: in UTF-8, or in UTF-8 or UTF-16 after a byte order mark.
package textfile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ConvertToUTF8 returns contents in UTF-8, without a byte order mark.
func ConvertToUTF8(contents []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	return text, err
}

// Read is os.ReadFile followed by ConvertToUTF8.
func Read(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ConvertToUTF8(contents)
}
