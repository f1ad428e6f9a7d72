// Items, assets and the feed, against real validators, of which some may lie.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { after, test } from "node:test";
import { hex } from "@scure/base";
import Database from "libsql";
import { Decoder, Encoder } from "../src/codec.js";
import {
  address,
  assetId,
  formatAddress,
  itemsOf,
  Purse,
  SigningKey,
  TOKEN,
} from "../src/index.js";
import { decodeReceipt, skimReceipt } from "../src/receipt.js";
import { Devnet } from "./devnet.js";
import { clientOf, onlyAt, saying, type StandIn } from "./stand-ins.js";
import { fetchOnceReady, until } from "./waiting.js";

const EXAMPLE = resolve("clients/typescript/examples/freight-board");
const INDEXER = "clients/typescript/dist/examples/indexer.js";
const ISSUED = 2n ** 60n + 1n;

const net = await Devnet.start();
after(() => net.stop());
const [banker, shipper] = [SigningKey.development(0), SigningKey.development(1)];
const [bankers, shippers] = [Purse.of(banker).address, Purse.of(shipper).address];
const bank = await net.deploy(await net.build("bank", `${EXAMPLE}/bank.rho`), {
  signers: [banker],
  arguments: { owner: address(Purse.of(banker)) },
});
const dollar = assetId(bank.id, "dollar");
await net.deploy(await net.build("board", `${EXAMPLE}/board.rho`), {
  signers: [banker],
  arguments: { dollar: hex.decode(dollar) },
});
const issue = await net.client.method({ publisher: bankers, label: "bank" }, "issue");
const issued = await net.submit(
  issue.call(net.network, {
    signers: [banker],
    arguments: { to: formatAddress(shippers), amount: ISSUED },
  }),
);
const post = await net.client.method({ publisher: bankers, label: "freight" }, "post");
const posting = {
  signers: [shipper],
  arguments: { route: "x", budget: 900n },
  assets: { budget: dollar },
} as const;
const posted = await net.submit(post.call(net.network, posting));

/** Gives the real answer's bytes, changed. */
const altering = (path: RegExp, change: (bytes: Buffer) => Uint8Array): StandIn =>
  onlyAt(path, async (response, { url, accept }) => {
    const answer = await fetchOnceReady(url, { headers: { accept } });
    response.end(change(Buffer.from(await answer.arrayBuffer())));
  });

test("recorded receipts have the items that the ledger gives them", () => {
  const lines = readFileSync("vectors/items.txt", "utf8").trim().split("\n").slice(1);
  assert.ok(lines.length > 10);
  for (const [bytes = "", ...items] of lines.map((line) => line.split(" "))) {
    const read = itemsOf(Decoder.whole(hex.decode(bytes), decodeReceipt));
    assert.deepEqual(
      read.map((it) =>
        [
          it.purse.slice(0, 8),
          it.asset.slice(0, 8),
          it.kind,
          it.amount,
          it.counterparty?.slice(0, 8),
        ].join(),
      ),
      items,
    );
  }
});

test("a call draws the asset that its service wants, and aborts on another", async () => {
  assert.deepEqual(itemsOf(posted).at(-1), {
    purse: shippers,
    asset: dollar,
    kind: "hold",
    amount: -900n,
  });
  const other = await net.submit(post.call(net.network, { ...posting, assets: { budget: TOKEN } }));
  assert.equal(other.status, "faulted");
});

test("an asset's balances, supply and histories are true, whatever one validator says", async (t) => {
  // After the version, the count, the asset and the purse comes the balance.
  const richer = altering(/\/assets$/, (bytes) => bytes.fill(bytes.readUint8(66) ^ 1, 66, 67));
  const { client } = await clientOf(net.network, t, [richer]);
  const account = {
    address: shippers,
    asset: dollar,
    balance: ISSUED - 900n,
    held: 900n,
    isFrozen: false,
  };
  assert.equal((await client.assetBalance(shippers, dollar)).balance, account.balance);
  assert.deepEqual((await client.assets(shippers)).accounts, [account]);
  assert.equal((await client.assetBalance(bankers, dollar)).balance, 0n);
  const { name, supply, held, service } = await client.asset(dollar);
  assert.deepEqual([name, supply, held, service.publisher], ["dollar", ISSUED, 900n, bankers]);
  for (const subject of [dollar, shippers]) {
    const { items } = await client.history(subject);
    assert.deepEqual(
      items.slice(-2).map(({ receipt }) => receipt.id),
      [posted.id, issued.id],
    );
  }
});

test("a feed has every receipt, though three validators alter, omit or deny them", async (t) => {
  const omitting = altering(/\/cuts$/, (bytes) => {
    const from = new Decoder(bytes);
    const [cuts, { length }] = from.withBytes(
      () => (from.u8(), from.list(() => from.list(skimReceipt))),
    );
    const out = new Encoder().u8(1);
    out.list(cuts, (cut) => out.list(cut.slice(1), (receipt) => out.raw(receipt)));
    return out.raw(bytes.subarray(length)).toBytes();
  });
  const renaming = altering(/\/cuts$/, (bytes) =>
    hex.decode(bytes.toString("hex").replace(issued.id, posted.id)),
  );
  const denying = onlyAt(/\/cuts$/, saying(410, "pruned"));
  const { client } = await clientOf(net.network, t, [omitting, renaming, denying]);
  const ids = [];
  let next = 1;
  for await (const { height, receipts } of client.feed(0)) {
    assert.equal(height, next++);
    ids.push(...receipts.map(({ id }) => id));
    if (height === posted.height) break;
  }
  assert.deepEqual([ids.length, ids[0], ...ids.slice(2)], [4, bank.id, issued.id, posted.id]);

  const pruned = await clientOf(net.network, t, [denying, denying, denying, denying]);
  await assert.rejects(pruned.client.feed(0).next(), { code: "pruned" });
});

test("the indexer stores each receipt once, however often it is killed", async (t) => {
  const files = ["net/network.json", "books.db"].map((file) => resolve(net.folder, file));
  const start = async () => {
    const indexer = spawn(process.execPath, [INDEXER, ...files], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    t.after(() => indexer.kill("SIGKILL"));
    await Promise.race([once(indexer.stdout, "data"), once(indexer, "exit")]);
    assert.equal(indexer.exitCode, null);
    return indexer;
  };
  for (let round = 0; round < 3; round++) {
    const indexer = await start();
    const sent = Array.from({ length: 20 }, () => net.submit(post.call(net.network, posting)));
    await Promise.race(sent);
    indexer.kill("SIGKILL");
    await Promise.all([once(indexer, "exit"), ...sent]);
  }
  await start();

  const { balance, height } = await net.client.assetBalance(shippers, dollar);
  const database = new Database(resolve(net.folder, "books.db"));
  database.exec("PRAGMA busy_timeout = 600000");
  const ask = (query: string, ...values: string[]) =>
    BigInt(
      (database.prepare(`SELECT CAST((${query}) AS TEXT) AS it`).get(values) as { it: string }).it,
    );
  await until("the indexer has caught up", () =>
    Promise.resolve(ask("SELECT height FROM progress") >= height),
  );
  assert.equal(
    ask(
      "SELECT sum(amount) FROM items WHERE purse = ? AND asset = ?",
      formatAddress(shippers),
      dollar,
    ),
    balance,
  );
  assert.equal(balance, ISSUED - 61n * 900n);
});
