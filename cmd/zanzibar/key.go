package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
)

func init() { registerCommand(newKeyCommand) }

func newKeyCommand() *cobra.Command {
	var curve string
	create := &cobra.Command{
		Use:     "new FILE",
		Short:   "Write the private key of a new account to a new file, and print its address",
		Example: "  zanzibar send --to $(zanzibar key new payer.key) --value 1000000000000000000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := writeAccountKey(arguments[0], curve); err != nil {
				return err
			}
			return printKeyAddress(command, arguments)
		},
	}
	create.Flags().StringVar(&curve, "curve", "secp256k1", "secp256k1, written in hex, or p256, written in PEM")
	return newGroupCommand("key", "Make an account's key, or print its address", create, &cobra.Command{
		Use: "address FILE", Short: "Print the address of a key file", Args: cobra.ExactArgs(1), RunE: printKeyAddress,
	})
}

// newGroupCommand returns a command that fails for an unknown subcommand. Cobra would print the help and succeed.
func newGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

func printKeyAddress(command *cobra.Command, arguments []string) error {
	signer, err := readAccountKey(arguments[0])
	if err != nil {
		return err
	}
	address, err := client.GetAddress(signer)
	if err == nil {
		_, err = fmt.Fprintln(command.OutOrStdout(), address)
	}
	return err
}

func generateAccountKey(curve string) (encoded []byte, _ error) {
	switch curve {
	case "secp256k1":
		key, err := crypto.GenerateKey()
		if err != nil {
			return nil, err
		}
		return fmt.Appendf(nil, "%x\n", crypto.FromECDSA(key)), nil
	case "p256":
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return nil, err
		}
		encoded, err := x509.MarshalPKCS8PrivateKey(key)
		return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
	}
	return nil, fmt.Errorf("--curve is %q, expected secp256k1 or p256", curve)
}

// writeAccountKey never replaces a file, which may hold the only key of an account.
func writeAccountKey(path, curve string) error {
	encoded, err := generateAccountKey(curve)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Sync(), file.Close(), diskio.SyncPath(filepath.Dir(path)))
}

// readAccountKey reads a secp256k1 key in hex, or a P-256 key in PEM.
func readAccountKey(path string) (client.Signer, error) {
	contents, err := keyfile.Read(path)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(contents, []byte("-----BEGIN")) {
		return keyfile.ReadSigner(path)
	}
	key, err := crypto.HexToECDSA(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(string(contents))), "0x"))
	if err != nil {
		return nil, fmt.Errorf("key file %s does not hold a private key of 64 hex digits", path)
	}
	return key, nil
}
