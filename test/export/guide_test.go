package export

import (
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/doctest"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
)

// checkWarehouseGuide runs the guide's command on a new database, and its queries. reference is a database that was
// compared with the API up to block, and no payment follows that block.
func (c *cluster) checkWarehouseGuide(reference *pgx.Conn, block uint64) {
	const path, heading, monthEnd = "../../docs/guides.md", "A warehouse", "2027-02-01 Europe/Madrid"
	commands := doctest.ReadCodeBlocks(c.t, path, heading, "sh")
	queries := doctest.ReadCodeBlocks(c.t, path, heading, "sql")
	require.Len(c.t, commands, 1)
	require.Len(c.t, queries, 3)
	balancesQuery, volumeQuery, lagQuery := queries[0], queries[1], queries[2]

	databaseURL := c.server.CreateDatabase(c.t)
	command := c.NewScript("exec " + commands[0])
	command.Env = append(command.Env, "DATABASE_URL="+databaseURL)
	defer c.startProcess(command).kill()
	connection := c.waitForBlock(databaseURL, block)
	selectFrom := func(columns, query string) []string {
		subquery := strings.TrimSuffix(query, ";\n")
		return pgtest.QueryColumn[string](c.t, connection, "SELECT "+columns+" FROM ("+subquery+") result")
	}

	endTime := pgtest.QueryColumn[time.Time](c.t, reference,
		"SELECT time FROM zanzibar.blocks WHERE number = $1", block)[0]
	expectedBalances := pgtest.QueryColumn[string](c.t, reference, `SELECT result::text
		FROM zanzibar.get_balances((SELECT max(number) FROM zanzibar.blocks WHERE time < $1)) result`, endTime)
	require.NotEmpty(c.t, expectedBalances)
	require.Contains(c.t, balancesQuery, monthEnd)
	require.ElementsMatch(c.t, expectedBalances,
		selectFrom("result::text", strings.Replace(balancesQuery, monthEnd, endTime.Format(time.RFC3339), 1)))

	require.Equal(c.t,
		pgtest.QueryColumn[string](c.t, reference, "SELECT concat_ws(' ', count(*), sum(fee)) FROM zanzibar.payments"),
		selectFrom("concat_ws(' ', sum(payments), sum(fees))", volumeQuery))
	require.Equal(c.t, []string{"interval"}, selectFrom("pg_typeof(lag)::text", lagQuery))
}
