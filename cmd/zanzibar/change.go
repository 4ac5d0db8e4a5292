package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newChangeCommand) }

const (
	// defaultNoticeBlockCount leaves time for two people to approve.
	defaultNoticeBlockCount = 600
	// changeSubmitPeriod is the time between two submissions of a change. It scales with the interval.
	changeSubmitPeriod = 250 * time.Millisecond
)

// changeFlags holds the flags that the subcommands of "change" share.
type changeFlags struct {
	target               clusterTarget
	genesisPath, keyPath string
	timeout              time.Duration
}

func newChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change",
		Short: "Replace a signing key, the fee, a block limit or the protocol version",
		Long: "Replace a producer's or a broker's signing key, the base fee, the fee account, a block limit\n" +
			"or the protocol version, from a stated block on.\n" +
			"A change is recorded on the chain, and needs the approval of a majority of the producers.",
		Example: "  zanzibar change propose fee.json --base-fee 2000000000 &&\n" +
			"    zanzibar change approve fee.json producer-0 &&\n" +
			"    zanzibar change approve fee.json producer-2 &&\n" +
			"    zanzibar change submit fee.json",
	}
	flags := new(changeFlags)
	for _, subcommand := range []*cobra.Command{flags.newKeyCommand(), flags.newProposeCommand(), flags.newApproveCommand(), flags.newSubmitCommand(), flags.newListCommand()} {
		flags.target.addFlags(subcommand)
		command.AddCommand(subcommand)
	}
	command.PersistentFlags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` (default: the one in --dir)")
	command.PersistentFlags().DurationVar(&flags.timeout, "timeout", time.Minute, "time limit of the questions to the cluster")
	return command
}

// readGenesis reads the file at path, or the one in the target's directory if path is empty.
func (t *clusterTarget) readGenesis(path string) (*chain.Genesis, error) {
	genesis, err := config.ReadGenesis(t.getGenesisPath(path))
	if err != nil {
		return nil, fmt.Errorf("%w (give --genesis or --dir)", err)
	}
	return genesis, nil
}

// withGenesis returns a RunE that reads the genesis first.
func (f *changeFlags) withGenesis(run func(*cobra.Command, *chain.Genesis, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		genesis, err := f.target.readGenesis(f.genesisPath)
		if err != nil {
			return err
		}
		return run(command, genesis, arguments)
	}
}

// queryCluster calls query with a client and the verified changes of its chain.
func (f *changeFlags) queryCluster(ctx context.Context, genesis *chain.Genesis, query func(context.Context, *client.Client, chain.Schedule) error) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	cluster, err := f.target.newClient(client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if hash, err := cluster.GetGenesisHash(ctx); err != nil {
		return err
	} else if hash != genesis.ComputeHash() {
		return fmt.Errorf("the cluster has the genesis hash %s, expected %s", hash, genesis.ComputeHash())
	}
	changes, err := cluster.GetConfigChanges(ctx)
	if err != nil {
		return err
	}
	schedule, err := chain.Schedule{Genesis: genesis}.Merge(changes)
	if err != nil {
		return err
	}
	return query(ctx, cluster, schedule)
}

func parseSigningNode(name string, genesis *chain.Genesis) (wire.NodeID, error) {
	node, err := wire.ParseNodeID(name)
	if err != nil || !node.Role.HasSigningKey() || node.Index > chain.MaxBrokerCount || keyring.GetKey(chain.Schedule{Genesis: genesis}, node, 0) == (chain.PublicKey{}) {
		return node, fmt.Errorf("%q is not a producer or a broker of this chain", name)
	}
	return node, nil
}

func (f *changeFlags) getKeyPath(node wire.NodeID) string {
	return cmp.Or(f.keyPath, filepath.Join(provision.GetBundlePath(f.target.directory, node), provision.SigningKeyName))
}

func (f *changeFlags) addKeyFlag(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&f.keyPath, "key-file", "", "signing key `file` of the node (default: that of its bundle in --dir)")
	return command
}

func (f *changeFlags) newKeyCommand() *cobra.Command {
	return f.addKeyFlag(&cobra.Command{
		Use:   "new-key NODE",
		Short: "Add a new signing key to a node's key file, and print its public key",
		Long: "Add a new signing key to a node's key file, and print its public key for \"propose\". The file keeps\n" +
			"its earlier keys, which sign for the blocks before the change. A running node reads the file again by itself.",
		Args: cobra.ExactArgs(1),
		RunE: f.withGenesis(func(command *cobra.Command, genesis *chain.Genesis, arguments []string) error {
			node, err := parseSigningNode(arguments[0], genesis)
			if err != nil {
				return err
			}
			// A key for another node would make the file useless to its own.
			if _, err := keyring.Load(f.getKeyPath(node), node, genesis); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			publicKey, err := keyring.Generate(f.getKeyPath(node), node, genesis)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), publicKey)
			}
			return err
		}),
	})
}

// proposeFlags name the setting, its value and its height.
type proposeFlags struct {
	nodeName, publicKey, feeAccount string
	authority, minimumBalance       string
	height, noticeBlockCount        uint64
	// integerSetting is the setting of the one flag of integerFlags that was given, if any. integer is its value.
	integerSetting chain.Setting
	integer        uint64
	// maxRoundTrip and leaderPriorities are nil unless their flags were given.
	maxRoundTrip     *time.Duration
	leaderPriorities *string
}

// integerFlags are the flags of "propose" that take a number.
var integerFlags = []struct {
	name    string
	setting chain.Setting
	usage   string
}{
	{"base-fee", chain.SettingBaseFee, "new price of one unit of gas, in the chain's smallest `units`"},
	{"block-gas-limit", chain.SettingBlockGasLimit, "new limit of the `gas` of a block; a plain transfer uses 21000"},
	{
		"block-byte-limit", chain.SettingBlockByteLimit,
		"new limit of the `bytes` of a block; a plain transfer has about 140",
	},
	{"protocol-version", chain.SettingProtocolVersion, "protocol `version` to activate; nodes cannot go back afterwards"},
	{"exact-blooms", chain.SettingExactBlooms, "`1` to put the exact bloom into headers, which shows who is active, or 0"},
}

func (p *proposeFlags) buildChange(schedule chain.Schedule, height uint64) (*chain.ConfigChange, error) {
	switch {
	case p.feeAccount != "":
		address, err := chain.ParseAddress(p.feeAccount)
		return schedule.NewChange(height, chain.SettingFeeAccount, 0, address[:]), err
	case p.authority != "":
		address, err := chain.ParseAddress(p.authority)
		return schedule.NewChange(height, chain.SettingAuthority, 0, address[:]), err
	case p.minimumBalance != "":
		balance, err := uint256.FromDecimal(p.minimumBalance)
		if err != nil {
			return nil, fmt.Errorf("--minimum-balance is %.80q, expected a decimal integer: %w", p.minimumBalance, err)
		}
		return schedule.NewChange(height, chain.SettingMinimumBalance, 0, new(balance.Bytes32())[:]), nil
	case p.maxRoundTrip != nil:
		return buildMaxRoundTripChange(schedule, height, *p.maxRoundTrip)
	case p.leaderPriorities != nil:
		return buildLeaderPriorityChange(schedule, height, *p.leaderPriorities)
	case p.nodeName != "":
		node, err := parseSigningNode(p.nodeName, schedule.Genesis)
		var key chain.PublicKey
		if err == nil && key.UnmarshalText([]byte(p.publicKey)) != nil {
			err = fmt.Errorf("--public-key is %.80q, expected 0x and 64 hexadecimal digits from \"zanzibar change new-key\"", p.publicKey)
		}
		return schedule.NewChange(height, keyring.GetSetting(node), uint8(node.Index), key[:]), err
	default:
		return schedule.NewChange(height, p.integerSetting, 0, chain.EncodeInteger(p.integer)), nil
	}
}

// refuseUnownedAccount refuses the fee accounts and authorities that "init" does, unless the chain is a devnet.
func (f *changeFlags) refuseUnownedAccount(change *chain.ConfigChange) error {
	if _, err := devnet.ReadManifest(f.target.directory); err == nil || !change.Setting.IsAddress() {
		return nil
	}
	address := common.BytesToAddress(change.Value)
	if change.Setting == chain.SettingAuthority {
		return provision.RefuseDevnetWallet("--authority", address)
	}
	if address == chain.NewDefaultGenesis().FeeAccount {
		return fmt.Errorf("--fee-account is %s, whose private key nobody has", address)
	}
	return provision.RefuseDevnetWallet("--fee-account", address)
}

func (f *changeFlags) newProposeCommand() *cobra.Command {
	var chosen proposeFlags
	command := &cobra.Command{
		Use: "propose FILE (--base-fee UNITS | --fee-account ADDRESS | --node NODE --public-key KEY |\n" +
			"    --block-gas-limit GAS | --block-byte-limit BYTES | --protocol-version VERSION |\n" +
			"    --authority ADDRESS | --minimum-balance UNITS | --exact-blooms 0|1 |\n" +
			"    --max-round-trip DURATION | --leader-priority LIST)",
		Short: "Write a new FILE with a change for the producers to approve",
		Args:  cobra.ExactArgs(1),
		RunE: f.withGenesis(func(command *cobra.Command, genesis *chain.Genesis, arguments []string) error {
			for _, flag := range integerFlags {
				if command.Flags().Changed(flag.name) {
					chosen.integerSetting = flag.setting
				}
			}
			if !command.Flags().Changed("max-round-trip") {
				chosen.maxRoundTrip = nil
			}
			if !command.Flags().Changed("leader-priority") {
				chosen.leaderPriorities = nil
			}
			path := arguments[0]
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s already exists; choose another file", path)
			}
			return f.queryCluster(command.Context(), genesis, func(ctx context.Context, cluster *client.Client, schedule chain.Schedule) error {
				var finalHeight hexutil.Uint64
				if err := cluster.Call(ctx, &finalHeight, "eth_blockNumber"); err != nil {
					return err
				}
				openBlock := uint64(finalHeight) + 1
				change, err := chosen.buildChange(schedule, cmp.Or(chosen.height, openBlock+chosen.noticeBlockCount))
				if err != nil {
					return err
				}
				err = errors.Join(schedule.ValidateProposal(change), schedule.CheckRecord(change, openBlock),
					change.GetRequiredVersion().CheckSupport(uint64(change.Height)), f.refuseUnownedAccount(change))
				if err != nil {
					return err
				}
				if err := changefile.Write(path, append(slices.Clone(schedule.Changes), *change)); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %s.\nThe chain is at block %d. "+
					"%d producers must approve the file, and it must be submitted by block %d.\n",
					path, change, uint64(finalHeight), schedule.GetMembers(chain.NewestBlock).QuorumSize(),
					uint64(change.Height)-chain.MinNoticeBlockCount)
				return nil
			})
		}),
	}
	flags := command.Flags()
	settingFlags := []string{"fee-account", "node", "authority", "minimum-balance", "max-round-trip", "leader-priority"}
	chosen.maxRoundTrip = flags.Duration("max-round-trip", 0, maxRoundTripUsage)
	chosen.leaderPriorities = flags.String("leader-priority", "", leaderPriorityUsage)
	for _, flag := range integerFlags {
		flags.Uint64Var(&chosen.integer, flag.name, 0, flag.usage)
		settingFlags = append(settingFlags, flag.name)
	}
	flags.StringVar(&chosen.feeAccount, "fee-account", "", "new `address` that receives the fees")
	flags.StringVar(&chosen.authority, "authority", "",
		"new `address` that may freeze accounts and create assets; the zero address for none")
	flags.StringVar(&chosen.minimumBalance, "minimum-balance", "",
		"`units` that the payer of a fee must have while the base fee is 0")
	flags.StringVar(&chosen.nodeName, "node", "", "`name` of the producer or broker whose signing key is replaced")
	flags.StringVar(&chosen.publicKey, "public-key", "", "its new public `key`")
	flags.Uint64Var(&chosen.noticeBlockCount, "notice", defaultNoticeBlockCount, "number of `blocks` from now until the change takes effect")
	flags.Uint64Var(&chosen.height, "height", 0, "`number` of the block at which the change takes effect, in place of --notice")
	command.MarkFlagsOneRequired(settingFlags...)
	command.MarkFlagsMutuallyExclusive(settingFlags...)
	command.MarkFlagsMutuallyExclusive("notice", "height")
	command.MarkFlagsRequiredTogether("node", "public-key")
	return command
}

func (f *changeFlags) newApproveCommand() *cobra.Command {
	return f.addKeyFlag(&cobra.Command{
		Use:   "approve FILE PRODUCER",
		Short: "Sign the change in FILE with a producer's current key, offline",
		Args:  cobra.ExactArgs(2),
		RunE: f.withGenesis(func(command *cobra.Command, genesis *chain.Genesis, arguments []string) error {
			proposal, err := changefile.ReadProposal(arguments[0], genesis)
			if err != nil {
				return err
			}
			node, err := parseSigningNode(arguments[1], genesis)
			if err != nil || node.Role != wire.RoleProducer {
				return fmt.Errorf("%q is not a producer of this chain", arguments[1])
			}
			keys, err := keyring.Load(f.getKeyPath(node), node, genesis)
			if err != nil {
				return err
			}
			publicKey := keyring.GetKey(proposal.Earlier, node, chain.NewestBlock)
			signer := keys.FindSigner(publicKey)
			if signer == nil {
				return fmt.Errorf("%s lacks %s, the current key of %s", keys.Path, publicKey, node)
			}
			proposal.Change.Approve(uint8(node.Index), signer)
			quorumSize := genesis.Members().QuorumSize()
			if len(proposal.Change.Approvals) > quorumSize {
				return fmt.Errorf("%s already has the %d approvals that it needs", arguments[0], quorumSize)
			}
			if err := changefile.Write(arguments[0], proposal.ListChanges()); err != nil {
				return err
			}
			fmt.Fprintf(
				command.OutOrStdout(), "%s approves: %s.\n%s has %d of %d approvals.\n", node, proposal.Change, arguments[0],
				len(proposal.Change.Approvals), quorumSize,
			)
			return nil
		}),
	})
}

func (f *changeFlags) newSubmitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "submit FILE",
		Short: "Record the approved changes in FILE on the chain, and wait until they are final",
		Long: "Record the approved changes in FILE on the chain, and wait until they are final. It is safe to repeat.\n" +
			"It then writes the list of all changes to changes.json beside the genesis, for proof verifiers.",
		Args: cobra.ExactArgs(1),
		RunE: f.withGenesis(func(command *cobra.Command, genesis *chain.Genesis, arguments []string) error {
			proposal, err := changefile.ReadProposal(arguments[0], genesis)
			if err != nil {
				return err
			}
			if _, err := proposal.Earlier.Extend(proposal.Change); err != nil {
				return err
			}
			return f.queryCluster(command.Context(), genesis, func(ctx context.Context, cluster *client.Client, schedule chain.Schedule) error {
				// A chain that was restored from a backup may lack earlier changes too.
				proposed := chain.Schedule{Genesis: genesis, Changes: proposal.ListChanges()}
				for index, change := range proposed.Changes {
					if schedule.Contains(change.ComputeHash()) {
						continue
					}
					var finalHeight hexutil.Uint64
					if err := cluster.Call(ctx, &finalHeight, "eth_blockNumber"); err != nil {
						return err
					} else if err := proposed.CheckCancellation(index, uint64(finalHeight)+1); err != nil {
						return err
					} else if err := f.checkNodeSupport(ctx, genesis, &change); err != nil {
						return err
					} else if err := submitUntilFinal(ctx, cluster, &change, genesis.Scale(changeSubmitPeriod)); err != nil {
						return err
					}
				}
				// The chain may hold later changes than the file.
				published := proposed.Changes
				if schedule.Contains(proposal.Change.ComputeHash()) {
					published = schedule.Changes
				}
				publishChanges(getPublishedChangesPath(f.target.getGenesisPath(f.genesisPath)), published, command.ErrOrStderr())
				fmt.Fprintf(command.OutOrStdout(), "Final: %s.\n", proposal.Change)
				if schedule.Contains(proposal.Change.ComputeHash()) {
					fmt.Fprintf(command.OutOrStdout(), "The chain had that change already. For a new one, propose another file than %s.\n", arguments[0])
				}
				return nil
			})
		}),
	}
}

func submitUntilFinal(ctx context.Context, cluster *client.Client, change *chain.ConfigChange, period time.Duration) error {
	for {
		var result struct{ Final bool }
		if err := cluster.Call(ctx, &result, "zanzibar_submitConfigChange", change); err != nil || result.Final {
			return err
		}
		if err := ctxtime.Sleep(ctx, period); err != nil {
			return fmt.Errorf("the change is not final yet, but may become so; submit the same file again: %w", err)
		}
	}
}

func (f *changeFlags) newListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "list",
		Short: "Print the final changes of the chain, verified against the genesis",
		Args:  cobra.NoArgs,
		RunE: f.withGenesis(func(command *cobra.Command, genesis *chain.Genesis, _ []string) error {
			return f.queryCluster(command.Context(), genesis, func(ctx context.Context, cluster *client.Client, _ chain.Schedule) error {
				// Merchants load this list, so it must not be a frozen gateway's, which lacks the newest replaced keys.
				view, err := waitForFinalView(ctx, cluster, f.timeout)
				if err != nil {
					return err
				}
				var changes []chain.ConfigChange
				if err := view.Call(ctx, &changes, "zanzibar_getConfigChanges"); err != nil {
					return err
				}
				schedule, err := chain.Schedule{Genesis: genesis}.Merge(changes)
				if err != nil {
					return err
				}
				if isJSON {
					return changefile.Encode(command.OutOrStdout(), schedule.Changes)
				}
				for index, change := range schedule.Changes {
					fmt.Fprintf(command.OutOrStdout(), "%d. %s (approved by %s)\n", index+1, &change, formatApprovers(&change))
				}
				if len(schedule.Changes) == 0 {
					fmt.Fprintln(command.OutOrStdout(), "The chain has the configuration of its genesis.")
				}
				return nil
			})
		}),
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the file that \"zanzibar verify --changes\" and merchants' verifiers take")
	return command
}

// formatApprovers lists the producers that have approved change, which has a quorum of at least two.
func formatApprovers(change *chain.ConfigChange) string {
	var names []string
	for _, approval := range change.Approvals {
		names = append(names, fmt.Sprintf("producer-%d", approval.Producer))
	}
	return strings.Join(names[:len(names)-1], ", ") + " and " + names[len(names)-1]
}
