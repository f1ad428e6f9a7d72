// A follower serves what has a proof, and its word for anything else counts only if it is asked to.
import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { address, Client, type Options, Purse, SigningKey } from "../src/index.js";
import { Devnet } from "./devnet.js";
import { clientOf, onlyAt, passingOn, saying, sending, type StandIn } from "./stand-ins.js";
import { at } from "./vectors.js";

const net = await Devnet.start();
after(() => net.stop());
const transfer = await net.build("transfer");
const [alice, bob] = [SigningKey.development(0), SigningKey.development(1)];
const payment = () =>
  transfer.call(net.network, {
    signers: [alice],
    arguments: { to: address(Purse.of(bob)), amount: 5n },
  });

/** A client whose followers are these stand-ins, and whose validators are honest. */
async function following(t: TestContext, standIns: StandIn[], options: Partial<Options> = {}) {
  const { client, asked } = await clientOf(net.network, t, standIns);
  const followers = standIns.map((_, index) => at(client.network.validators, index).api);
  return { client: new Client(net.network, { followers, hedgeMs: 60_000, ...options }), asked };
}

test("a real follower alone takes a payment, and shows its effect", async () => {
  const up = await net.run("devnet", "up", "--dir", "net", "--followers", "1", "--json");
  const followers = (JSON.parse(up) as { followers: { api: string }[] }).followers.map(
    (it) => it.api,
  );
  const client = new Client(net.network, { followers, onlyFollowers: true, patienceMs: 60_000 });
  const before = await client.balance(Purse.of(bob).address);

  const fate = await client.submit(payment());

  assert.ok(fate.kind === "final");
  const now = await client.balance(Purse.of(bob).address, fate.receipt.height);
  assert.equal(now.tokens, before.tokens + 5n);
  assert.equal(
    at((await client.history(Purse.of(bob).address)).items, 0).receipt.id,
    fate.receipt.id,
  );
});

test("a balance is asked of a follower first", async (t) => {
  const { client, asked } = await following(t, [passingOn]);
  await client.balance(Purse.of(bob).address);
  assert.deepEqual(asked, [1]);
});

test("a false balance is passed over", async (t) => {
  const { client, asked } = await following(t, [onlyAt(/purses/, sending("false"))]);
  assert.ok((await client.balance(Purse.of(bob).address)).tokens > 0n);
  assert.deepEqual(asked, [1]);
});

for (const code of ["expired", "invalid"]) {
  const liars = Array.from({ length: 3 }, () => onlyAt(/batches/, saying(400, code)));

  test(`three followers that say ${code} only delay a payment`, async (t) => {
    const { client, asked } = await following(t, liars);
    const fate = await client.submit(payment());
    assert.ok(fate.kind === "final", "problem" in fate ? fate.problem : fate.kind);
    assert.ok(asked.every((count) => count > 0));
  });

  test(`with no one else to ask, their ${code} leaves its fate unknown`, async (t) => {
    const { client } = await following(t, liars, { onlyFollowers: true, patienceMs: 1_000 });
    assert.equal((await client.submit(payment())).kind, "unknown");
  });
}
