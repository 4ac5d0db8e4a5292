-- docs/export.md describes these tables. Rows are only appended, in the order of their keys, so the cost of a
-- payment does not depend on the number of wallets.
-- IF NOT EXISTS would need the right to create a schema, also if an administrator has made this one.
DO $$ BEGIN
    IF to_regnamespace('zanzibar') IS NULL THEN
        CREATE SCHEMA zanzibar;
    END IF;
END $$;

-- One row. Every transaction of the exporter begins by updating it from the block hash that it expects.
CREATE TABLE zanzibar.export_state (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    schema_version integer NOT NULL,
    genesis_hash bytea NOT NULL,
    block_hash bytea NOT NULL,
    config_changes json NOT NULL
);

CREATE TABLE zanzibar.blocks (
    number bigint PRIMARY KEY,
    hash bytea NOT NULL,
    time timestamptz NOT NULL,
    generation bigint NOT NULL,
    payment_count integer NOT NULL,
    transfer_count integer NOT NULL,
    fee_account bytea NOT NULL,
    fees numeric NOT NULL
);
CREATE INDEX ON zanzibar.blocks (time, number);

CREATE TABLE zanzibar.payments (
    block_number bigint NOT NULL,
    payment_index integer NOT NULL,
    hash bytea NOT NULL,
    sender bytea NOT NULL,
    fee_payer bytea NOT NULL,
    fee numeric NOT NULL,
    PRIMARY KEY (block_number, payment_index)
) PARTITION BY RANGE (block_number);

CREATE TABLE zanzibar.transfers (
    block_number bigint NOT NULL,
    payment_index integer NOT NULL,
    transfer_index integer NOT NULL,
    asset bytea NOT NULL,
    from_address bytea NOT NULL,
    to_address bytea NOT NULL,
    amount numeric NOT NULL,
    memo bytea,
    PRIMARY KEY (block_number, payment_index, transfer_index)
) PARTITION BY RANGE (block_number);

CREATE TABLE zanzibar.hold_events (
    block_number bigint NOT NULL,
    payment_index integer NOT NULL,
    event_index integer NOT NULL,
    event text NOT NULL,
    payer bytea NOT NULL,
    hold_id bytea NOT NULL,
    payee bytea NOT NULL,
    amount numeric NOT NULL,
    asset bytea,
    expires_at timestamptz,
    PRIMARY KEY (block_number, payment_index, event_index)
) PARTITION BY RANGE (block_number);

-- A snapshot is all balances after one block. That of block 0 is the genesis allocation.
CREATE TABLE zanzibar.snapshots (
    block_number bigint PRIMARY KEY REFERENCES zanzibar.blocks,
    balance_count bigint NOT NULL
);

CREATE TABLE zanzibar.snapshot_balances (
    block_number bigint NOT NULL,
    asset bytea NOT NULL,
    address bytea NOT NULL,
    balance numeric NOT NULL
) PARTITION BY RANGE (block_number);
CREATE INDEX ON zanzibar.snapshot_balances USING brin (block_number) WITH (autosummarize = on);

-- The rows that a recovery has removed from the chain. They may be the only record of those payments.
CREATE TABLE zanzibar.replaced_blocks (replaced_at timestamptz NOT NULL, LIKE zanzibar.blocks);
CREATE TABLE zanzibar.replaced_payments (replaced_at timestamptz NOT NULL, LIKE zanzibar.payments);
CREATE TABLE zanzibar.replaced_transfers (replaced_at timestamptz NOT NULL, LIKE zanzibar.transfers);
CREATE TABLE zanzibar.replaced_hold_events (replaced_at timestamptz NOT NULL, LIKE zanzibar.hold_events);

-- Unlike CREATE TABLE ... PARTITION OF, attaching a table does not wait for the queries that read the parent.
CREATE PROCEDURE zanzibar.create_partitions(first_block bigint, end_block bigint) LANGUAGE plpgsql AS $$
DECLARE
    parent text;
    child text;
BEGIN
    FOREACH parent IN ARRAY ARRAY['payments', 'transfers', 'hold_events', 'snapshot_balances'] LOOP
        child := format('zanzibar.%I', parent || '_' || first_block);
        CONTINUE WHEN to_regclass(child) IS NOT NULL;
        EXECUTE format('CREATE TABLE %s (LIKE zanzibar.%I)', child, parent);
        EXECUTE format('ALTER TABLE zanzibar.%I ATTACH PARTITION %s FOR VALUES FROM (%s) TO (%s)',
            parent, child, first_block, end_block);
    END LOOP;
END $$;

CREATE FUNCTION zanzibar.get_last_block_before(end_time timestamptz) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
DECLARE
    next_block bigint := (SELECT number FROM zanzibar.blocks WHERE time >= end_time ORDER BY time, number LIMIT 1);
BEGIN
    IF next_block IS NULL THEN
        RAISE 'the export has not reached end_time %', end_time;
    ELSIF next_block = 0 THEN
        RAISE 'the chain has no block before end_time %', end_time;
    END IF;
    RETURN next_block - 1;
END $$;

CREATE FUNCTION zanzibar.require_block(block bigint) RETURNS void LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM zanzibar.blocks WHERE number = block) THEN
        RAISE 'the export has no block %', block;
    END IF;
END $$;

-- Most groups have few rows, so the leader of a parallel plan would repeat the work of its workers.
CREATE FUNCTION zanzibar.get_balances(block bigint) RETURNS TABLE (asset bytea, address bytea, balance numeric)
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_custom_plan SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
    -- The native asset. It is also the source of each mint, and the target of each burn.
    zero_address CONSTANT bytea := '\x0000000000000000000000000000000000000000';
    base_block bigint := (SELECT max(block_number) FROM zanzibar.snapshots WHERE block_number <= block);
BEGIN
    PERFORM zanzibar.require_block(block);
    IF base_block IS NULL THEN
        RAISE 'the export has no snapshot at or before block %', block;
    END IF;
    RETURN QUERY
    SELECT c.asset, c.address, sum(c.amount) FROM (
        SELECT s.asset, s.address, s.balance FROM zanzibar.snapshot_balances s WHERE s.block_number = base_block
        UNION ALL SELECT t.asset, t.to_address, t.amount FROM zanzibar.transfers t
            WHERE t.block_number > base_block AND t.block_number <= block
        UNION ALL SELECT t.asset, t.from_address, -t.amount FROM zanzibar.transfers t
            WHERE t.block_number > base_block AND t.block_number <= block
        UNION ALL SELECT zero_address, p.fee_payer, -p.fee FROM zanzibar.payments p
            WHERE p.block_number > base_block AND p.block_number <= block
        UNION ALL SELECT zero_address, b.fee_account, b.fees FROM zanzibar.blocks b
            WHERE b.number > base_block AND b.number <= block
    ) c (asset, address, amount)
    WHERE c.asset = zero_address OR c.address <> zero_address
    GROUP BY c.asset, c.address HAVING sum(c.amount) <> 0;
END $$;

CREATE FUNCTION zanzibar.get_open_holds(block bigint) RETURNS SETOF zanzibar.hold_events
LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM zanzibar.require_block(block);
    RETURN QUERY SELECT * FROM (
        SELECT DISTINCT ON (payer, hold_id) * FROM zanzibar.hold_events WHERE block_number <= block
        ORDER BY payer, hold_id, block_number DESC, payment_index DESC, event_index DESC
    ) newest WHERE event = 'HoldAuthorized';
END $$;
