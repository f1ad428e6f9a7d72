// A client that knows only the genesis follows a real change of committee.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  address,
  Committee,
  parseNetwork,
  Purse,
  SigningKey,
  verifyReceipt,
} from "../src/index.js";
import { Decoder, Encoder, toHex } from "../src/codec.js";
import { decodeCheckpoint } from "../src/committee.js";
import { Devnet } from "./devnet.js";
import { at } from "./vectors.js";
import { fetchOnceReady } from "./waiting.js";

const net = await Devnet.start();
after(() => net.stop());

test("receipts verify on both sides of a handover, and a changed handover does not", async () => {
  const transfer = await net.build("transfer");
  const to = Purse.of(SigningKey.development(1));
  const signers = [SigningKey.development(0)] as const;
  const pay = () => net.deploy(transfer, { signers, arguments: { to: address(to), amount: 5n } });
  const before = await pay();

  await net.remove(0);
  const later = await pay();

  const network = parseNetwork(net.read("net/network.json"));
  const committee = new Committee(network);
  assert.deepEqual(committee.validators, net.network.validators.slice(1));
  for (const { id, proof } of [before, later]) assert.equal(verifyReceipt(proof, committee).id, id);
  assert.throws(() => verifyReceipt(later.proof, new Committee(net.network)));

  const changed = Uint8Array.from(at(network.handovers ?? [], 0), (byte, index) =>
    index === 10 ? byte ^ 1 : byte,
  );
  assert.throws(() => new Committee({ ...network, handovers: [changed] }), /does not hand over/);

  const moved = new Committee({ ...network, apis: ["http://moved"] });
  assert.equal(at(moved.validators, 0).api, "http://moved");
  assert.equal(verifyReceipt(later.proof, moved).id, later.id);
});

test("a chain of checkpoints rises, so that its last cannot choose a retired committee", async () => {
  const headers = { accept: "application/octet-stream" };
  const answer = await fetchOnceReady(`${at(net.network.validators, 1).api}/v1/checkpoints/1`, {
    headers,
  });
  const from = new Decoder(new Uint8Array(await answer.arrayBuffer()));
  from.nat();
  const [{ parent, hash }, bytes] = from.withBytes(decodeCheckpoint);
  const child = Buffer.from(toHex(bytes).replace(parent, hash), "hex");
  const chain = new Decoder(new Encoder().nat(2).raw(bytes).raw(child).toBytes());
  assert.throws(() => new Committee(net.network).readCertified(chain), /not a chain/);
});
