// Bids on a lot of examples/auction.rho, and tries its next amount whenever it is outbid.
// It exits with 0 if it won.
import { readFileSync } from "node:fs";
import { isDeepStrictEqual } from "node:util";
import {
  Client,
  type Data,
  eventsFrom,
  parseNetwork,
  Program,
  Purse,
  type Receipt,
  SigningKey,
} from "@tollgate/client";

const [networkFile, bidFile, keyFile, seller, lot, ...amounts] = process.argv.slice(2);
if (!networkFile || !bidFile || !keyFile || !seller || !lot || amounts.length === 0) {
  console.error("usage: bidder NETWORK.json BID.json KEY_FILE SELLER_ADDRESS LOT AMOUNT...");
  process.exit(2);
}

const client = new Client(parseNetwork(readFileSync(networkFile, "utf8")));
const program = Program.parse(readFileSync(bidFile, "utf8"));
const key = SigningKey.parse(readFileSync(keyFile, "utf8"));
const me = Purse.of(key).address;
const auction = await client.published({ publisher: seller, label: `bid/${lot}` });

/** Bids once, and returns the bid's receipt. */
async function bid(lot: string, amount: bigint): Promise<Receipt> {
  const deployment = program.call(client.network, {
    signers: [key],
    arguments: { lot, amount },
    imports: { bid: auction },
  });
  for (;;) {
    const fate = await client.submit(deployment);
    if (fate.kind === "final") return fate.receipt;
    if (fate.kind === "invalid") throw fate.problem;
    if (fate.kind === "expired") return bid(lot, amount);
    // The auction has no review, and trying again will not give it one.
    if (fate.problem.reason === "unchecked-code") throw fate.problem;
    // It may have run, so only the same deployment is safe to send.
    console.error(`no receipt yet: ${fate.problem.message}`);
  }
}

/** Waits while a bid is in escrow. Anyone can emit "won" to this purse, so only the auction counts. */
async function outcome(lot: string, amount: bigint, placed: Receipt): Promise<"outbid" | "won"> {
  let isPlaced = false;
  // The bid may be beaten in its own cut, so the stream starts just below it.
  for await (const { receipt } of client.events(me, placed.height - 1)) {
    const told = (...tuple: Data[]) =>
      eventsFrom(receipt, auction.pin).some(
        (event) => event.topic === me && isDeepStrictEqual(event.data, { tuple }),
      );
    if (isPlaced && told("outbid", lot)) return "outbid";
    if (isPlaced && told("won", lot, amount)) return "won";
    isPlaced ||= receipt.id === placed.id;
  }
  throw new Error("the stream ended");
}

for (const amount of amounts.map(BigInt)) {
  const receipt = await bid(lot, amount);
  if (receipt.status === "refused") {
    console.log(`refused: ${receipt.refusal.code}`);
    break;
  }
  if (!receipt.output.some((line) => line.startsWith('("leads"'))) {
    console.log(`${amount} does not lead`);
    continue;
  }
  console.log(`leading with ${amount}`);
  const news = await outcome(lot, amount, receipt);
  console.log(`${news} at ${amount}`);
  if (news === "won") process.exit(0);
}
process.exitCode = 1;
