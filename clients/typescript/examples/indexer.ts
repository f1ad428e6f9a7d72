// Follows every receipt of a network into SQLite. Kill it at any moment, and it goes on from there.
import { readFileSync } from "node:fs";
import { Client, type Cut, formatAddress, itemsOf, parseNetwork } from "@tollgate/client";
import Database from "libsql";

const [networkFile, databaseFile, start = "0"] = process.argv.slice(2);
if (networkFile === undefined || databaseFile === undefined || !/^\d+$/.test(start)) {
  console.error("usage: indexer.js NETWORK_FILE DATABASE_FILE [HEIGHT_TO_START_AFTER]");
  process.exit(2);
}
const client = new Client(parseNetwork(readFileSync(networkFile, "utf8")));
const { networkId } = client.network;

const database = new Database(databaseFile);
// A power cut may lose the last commits, with their height. They are then read again.
database.exec(`
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = NORMAL;
  CREATE TABLE IF NOT EXISTS progress (network TEXT NOT NULL, height INTEGER NOT NULL) STRICT;
  CREATE TABLE IF NOT EXISTS receipts (
    height INTEGER, place INTEGER, time_ms INTEGER, id TEXT, status TEXT,
    PRIMARY KEY (height, place)
  ) STRICT, WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS items (
    height INTEGER, place INTEGER, purse TEXT, asset TEXT, kind TEXT, amount INTEGER, counterparty TEXT
  ) STRICT;
  CREATE INDEX IF NOT EXISTS items_by_purse ON items (purse, height);
  -- All that an exchange may credit. For receipts of rules 6, see docs/cli.md, Keeping books.
  CREATE VIEW IF NOT EXISTS deposits AS SELECT * FROM items WHERE kind = 'payment' AND amount > 0;
`);
database
  .prepare("INSERT INTO progress SELECT ?, ? WHERE NOT EXISTS (SELECT * FROM progress)")
  .run(networkId, Number(start));
const progress = database.prepare("SELECT * FROM progress").get() as {
  network: string;
  height: number;
};
if (progress.network !== networkId) throw new Error(`${databaseFile} is of another network`);

const addReceipt = database.prepare("INSERT INTO receipts VALUES (?, ?, ?, ?, ?)");
const addItem = database.prepare("INSERT INTO items VALUES (?, ?, ?, ?, ?, ?, ?)");
const advance = database.prepare("UPDATE progress SET height = ?");

// A cut and its height are one transaction, so none is stored in part, or twice.
const store = database.transaction(({ height, timeMs, receipts }: Cut) => {
  for (const [place, receipt] of receipts.entries()) {
    addReceipt.run(height, place, timeMs, receipt.id, receipt.status);
    for (const { purse, asset, kind, amount, counterparty } of itemsOf(receipt)) {
      const other = counterparty === undefined ? null : formatAddress(counterparty);
      addItem.run(height, place, formatAddress(purse), asset, kind, amount, other);
    }
  }
  advance.run(height);
});

console.log(`following from height ${progress.height}`);
for await (const cut of client.feed(progress.height)) store(cut);
