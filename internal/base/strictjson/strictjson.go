// Package strictjson decodes files whose reader must see what the program checks. Package encoding/json ignores the
// case of names and takes the last of repeated ones, so a file could show one value and have another verified.
package strictjson

import "github.com/go-json-experiment/json"

// Unmarshal decodes one JSON value into target. It refuses a name that is unknown, repeated or in another case.
func Unmarshal(contents []byte, target any) error {
	return json.Unmarshal(contents, target, json.RejectUnknownMembers(true))
}
