// The search for a payment that other keys have signed already.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Network, payment, Purse, SigningKey } from "../src/index.js";
import { type Reader, Twins } from "../src/twins.js";

const PAGES = 4;
const network = { networkId: "00".repeat(32), epoch: 0 } as unknown as Network;

test("a search that runs out of time goes on at the next try", async () => {
  const signer = SigningKey.development(0);
  const invoice = payment(network, {
    signers: [signer],
    to: Purse.of(signer),
    amount: 1n,
    reference: "INV-1",
  });
  const asked: string[] = [];
  const history = async (_: string, { cursor }: { cursor: string }) => {
    asked.push(cursor);
    await sleep(2);
    const page = Number(cursor);
    const receipt = { height: 100 - page, timeMs: Infinity, status: "refused" };
    return { items: [{ receipt }], cursor: String(page + 1), more: page + 1 < PAGES };
  };
  const owners = () => Promise.resolve({ owners: {} });
  const twins = new Twins({ history, owners } as unknown as Reader, 0);

  for (let tries = 1; tries < PAGES; tries++)
    assert.equal((await twins.fateOf(invoice))?.kind, "unknown");

  assert.equal(await twins.fateOf(invoice), undefined);
  assert.deepEqual(asked, ["", "1", "2", "3", ""]);
});

test("an intent that is not found stops only what it may be the twin of, and only until it is", async () => {
  const signer = SigningKey.development(0);
  const [purse, other] = [Purse.of(signer).address, "22".repeat(32)];
  const order = { signers: [signer], to: Purse.of(signer), amount: 1n, reference: "A" } as const;
  const [invoice, earlier] = [payment(network, order), payment(network, order)];
  const found = new Map<string, unknown>();
  const twinsWith = (payer: string) => {
    const { id, intent } = earlier;
    const debits = [{ purse: payer }];
    const receipt = {
      id,
      height: 1,
      timeMs: Infinity,
      status: "executed",
      program: intent.program,
      debits,
    };
    const client = {
      history: () => Promise.resolve({ items: [{ receipt }], cursor: "", more: false }),
      owners: () => Promise.resolve({ owners: {} }),
      particulars: () => Promise.resolve(found),
    };
    return new Twins(client as unknown as Reader, 1000);
  };

  assert.equal(await twinsWith(other).fateOf(invoice), undefined, "another has paid this purse");
  const twins = twinsWith(purse);
  assert.equal((await twins.fateOf(invoice))?.kind, "unknown");
  found.set(earlier.id, earlier);
  assert.equal(await twins.fateOf(invoice), undefined);
});

test("an old window has a verdict if the history that is kept begins before it", async () => {
  const signer = SigningKey.development(0);
  const window = { fromMs: 5_000, untilMs: 6_000 };
  const invoice = payment(network, {
    signers: [signer],
    to: Purse.of(signer),
    amount: 1n,
    reference: "A",
    window,
  });
  const fateIfKeptFrom = (timeMs: number) => {
    const client = {
      history: () => Promise.resolve({ items: [], cursor: "", more: false, retainedFromHeight: 9 }),
      owners: () => Promise.resolve({ owners: {} }),
      timeAt: () => Promise.resolve(timeMs),
    };
    return new Twins(client as unknown as Reader, 1000).fateOf(invoice);
  };

  assert.equal(await fateIfKeptFrom(4_000), undefined);
  assert.equal((await fateIfKeptFrom(5_500))?.kind, "unknown");
});
