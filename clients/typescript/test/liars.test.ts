// One validator of four lies, is stale or hangs, and the client neither pays twice nor misses a payment.
import assert from "node:assert/strict";
import { EventEmitter, once, setMaxListeners } from "node:events";
import { after, test, type TestContext } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Bell } from "../src/bell.js";
import { Encoder } from "../src/codec.js";
import { Denials } from "../src/denials.js";
import { SEATS } from "../src/followers.js";
import { Histories } from "../src/histories.js";
import { type History, Pages } from "../src/history.js";
import {
  address,
  type Client,
  Committee,
  Deployment,
  type News,
  type Options,
  Purse,
  SigningKey,
} from "../src/index.js";
import { inquire, type Read } from "../src/inquiry.js";
import { Lack, PageTally } from "../src/page-tally.js";
import { Peer } from "../src/peer.js";
import { Leg, parseCursor } from "../src/place.js";
import type { Present } from "../src/present.js";
import { ApiError } from "../src/problem.js";
import { Roster } from "../src/roster.js";
import { Agreement } from "../src/tally.js";
import { Witnesses } from "../src/witnesses.js";
import { Timers } from "../src/timers.js";
import { stoppedClock } from "./clock.js";
import { Devnet } from "./devnet.js";
import {
  clientOf,
  hangingUp,
  onlyAt,
  passingOn,
  saying,
  sending,
  silent,
  type StandIn,
  streamingOn,
} from "./stand-ins.js";
import { at } from "./vectors.js";
import { fetchOnceReady } from "./waiting.js";

const BINARY = { accept: "application/octet-stream" };
const net = await Devnet.start();
after(() => net.stop());
const transfer = await net.build("transfer");
const [alice, bob] = [SigningKey.development(0), SigningKey.development(1)];
const payee = new Purse(1, [bob], "payee");
const payment = (to = Purse.of(bob), more = {}) =>
  transfer.call(net.network, {
    signers: [alice],
    arguments: { to: address(to), amount: 5n },
    ...more,
  });

// Sent together, so that cuts have several receipts, and paths that start to the right.
await Promise.all(Array.from({ length: 7 }, () => net.submit(payment(payee))));
const purse = `${at(net.network.validators, 0).api}/v1/purses/${payee.address}`;
const all = (await net.client.history(payee.address)).items.toReversed();
assert.equal(all.length, 7);
const shown = (await (await fetchOnceReady(`${purse}/history`)).json()) as {
  receipts: { cursor: string }[];
};
const cursors = all.map(({ cursor }) => cursor);

function page(items: readonly News[], cursor: string, more = false): Uint8Array {
  const out = new Encoder().u8(1);
  out.list(items, (item) => out.text(item.cursor).raw(item.receipt.proof));
  return out.text(cursor).bool(more).nat(0).toBytes();
}

/** The same lie to a follower of any release: as a page, or as a stream that then ends. */
const lying = (items: readonly News[], cursor: string): StandIn =>
  onlyAt(/\/(history|events)$/, (response, { url }) => {
    const events = items.map(({ receipt, cursor: id }) => {
      const proof = Buffer.from(receipt.proof).toString("base64");
      return `data: ${JSON.stringify({ proof })}\nid: ${id}\n\n`;
    });
    const isStream = url.pathname.endsWith("events");
    response.end(isStream ? `${events.join("")}id: ${cursor}\n\n` : page(items, cursor));
  });

async function heardBy(
  client: Client,
  stop = AbortSignal.timeout(60_000),
  from = "0",
): Promise<string[]> {
  const heard = [];
  for await (const { cursor } of client.events(payee.address, from, stop)) {
    if (heard.push(cursor) === all.length) break;
  }
  return heard;
}

test("cursors are the validators' own", () => {
  const known = shown.receipts.map(({ cursor }) => cursor).toReversed();
  assert.deepEqual(cursors, known);
});

test("one liar neither repeats nor hides a receipt, nor leads a follower astray", async (t) => {
  const [first, last] = [at(all, 0), at(all, all.length - 1)];
  const under = (news: News, index: number) => ({
    ...news,
    cursor: `${news.receipt.height}.${index}`,
  });
  const lies = [
    lying([under(first, 0), under(first, 1), under(first, 2)], `${first.receipt.height}.2`),
    lying([under(last, 64)], `${last.receipt.height}.64`),
    lying(all.slice(1), last.cursor),
    lying([], "999999999999"),
    lying([], "0.0"),
  ];
  for (const lie of lies) {
    assert.deepEqual(await heardBy((await clientOf(net.network, t, [lie])).client), cursors);
    const { client } = await clientOf(net.network, t, [lie]);
    const { items, more } = await client.history(payee.address);
    assert.deepEqual([items.map(({ cursor }) => cursor).toReversed(), more], [cursors, false]);
  }
});

test("a page back that one validator keeps from moving waits for a third", () => {
  const [from, lowest] = [at(cursors, 3), "1.0"];
  const tally = new PageTally(new Leg(from, false), new Witnesses(() => 2), 50);
  const whole = { items: all.slice(0, 3), cursor: lowest, more: false, retainedFromHeight: 0 };
  tally.hear({ ...whole, items: [], cursor: from }, "a");
  tally.hear(whole, "b");
  assert.equal(tally.verdict(false), undefined);
  tally.hear(whole, "c");
  assert.equal(tally.verdict(false)?.result.items.length, 3);
});

test("a cursor that no validator takes is false, and none that lags far is taken", () => {
  assert.throws(() => parseCursor("7.2147483648"), /not a cursor/);
  const tally = new PageTally(new Leg("7", true), new Witnesses(() => 2), 50);
  for (const cursor of ["7", "900"])
    tally.hear({ items: [], cursor, more: false, retainedFromHeight: 0 }, cursor);
  assert.deepEqual([tally.wanted, tally.verdict(false)], [1, undefined]);
});

const heightAt = (index: number) => at(all, index).receipt.height;

/** Honest, but it keeps no height below this one. */
const keepingFrom =
  (low: number): StandIn =>
  (response, asked) => {
    const { pathname, searchParams } = asked.url;
    if (pathname === "/v1/status") {
      return response.end(JSON.stringify({ phase: "ready", height: 1e9, retainedFromHeight: low }));
    }
    const [cursor, isForward] = [searchParams.get("cursor"), searchParams.has("order")];
    if (pathname === "/v1/cuts" && Number(searchParams.get("from")) < low)
      return saying(410, "pruned")(response, asked);
    if (!pathname.endsWith("history")) return passingOn(response, asked);
    if (cursor === null) return response.end(page([], `${low}.0`));
    if (cursor === "0.0") searchParams.set("cursor", String(low - 1));
    else if (parseInt(cursor) < (isForward ? low - 1 : low + 1))
      return saying(410, "pruned")(response, asked);
    return passingOn(response, asked);
  };

test("one liar hides nothing that the one archive has", async (t) => {
  const pruned = keepingFrom(heightAt(all.length - 1) + 1);
  const stuck = onlyAt(/history/, (response, { url }) =>
    response.end(page([], url.searchParams.get("cursor") ?? "999999999999")),
  );
  const { client } = await clientOf(net.network, t, [pruned, pruned, stuck]);
  const listed = [];
  for (let older = { cursor: "", more: true }; older.more;) {
    const next = await client.history(payee.address, { cursor: older.cursor });
    listed.push(...(older = next).items.map(({ cursor }) => cursor));
  }
  assert.deepEqual(listed.toReversed(), cursors);
  assert.deepEqual(await heardBy(client), cursors);
});

/**
 * A proof that has taken a second gives what it has so far. A liar's first heights are true, so a
 * slow reader would go on from there, and rightly be told `pruned`.
 */
function proveInNoTime(t: TestContext): void {
  const nowMs = performance.now();
  t.mock.method(performance, "now", () => nowMs);
}

test("a liar who plays the archive skips nothing that others keep", async (t) => {
  proveInNoTime(t);
  const pruned = keepingFrom(heightAt(0));
  const standIns = [lying([], "999999999999"), pruned, pruned, pruned];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
});

test("nor what only one of them keeps", async (t) => {
  proveInNoTime(t);
  const pruned = keepingFrom(heightAt(all.length - 1) + 1);
  const standIns = [lying([], "999999999999"), keepingFrom(heightAt(0)), pruned, pruned];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
});

const emptyTo = (height: number, more: boolean) => ({
  items: [],
  cursor: String(height),
  more,
  retainedFromHeight: 0,
});

test("a liar who ends where an honest page does cannot say that it is the last", () => {
  const tally = new PageTally(new Leg("0", true), new Witnesses(() => 2), 50);
  tally.hear(emptyTo(7, true), "honest");
  tally.hear(emptyTo(7, false), "liar");
  assert.equal(tally.verdict(false)?.result.more, true);
});

test("an archive that is crowded is asked again, and is not taken to have pruned", async (t) => {
  const pruned = Array<StandIn>(3).fill(keepingFrom(heightAt(all.length - 1) + 1));
  for (const setback of [
    saying(429, "busy"),
    saying(503, "not-ready"),
    saying(500, "internal"),
    hangingUp,
  ]) {
    let left = 3;
    const crowded = onlyAt(/history/, (...asked) => (left-- > 0 ? setback : passingOn)(...asked));
    const { client } = await clientOf(net.network, t, [crowded, ...pruned]);
    assert.deepEqual(await heardBy(client, AbortSignal.timeout(30_000), "0.0"), cursors);
  }
});

test("one that fails to say where its history begins is asked again", async (t) => {
  const pruned = Array<StandIn>(3).fill(keepingFrom(heightAt(all.length - 1) + 1));
  for (const setback of [saying(429, "busy"), hangingUp]) {
    let pages = 0;
    const faltering: StandIn = (response, asked) => {
      if (asked.url.pathname.endsWith("history")) pages++;
      if (asked.url.pathname !== "/v1/status" || pages !== 1)
        return keepingFrom(heightAt(0))(response, asked);
      pages++;
      return setback(response, asked);
    };
    const { client } = await clientOf(net.network, t, [faltering, ...pruned]);
    assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
  }
});

test("a reason of another code hides nothing", () => {
  for (const [code, kept, other] of [
    ["pruned", "gap", "pending"],
    ["unknown", "pending", "gap"],
  ] as const) {
    const denials = new Denials();
    for (const [i, reason] of [other, kept, other].entries())
      denials.hear(String(i), new ApiError(code, "", reason));
    assert.equal(denials.commonest?.problem.reason, kept);
  }
});

test("an archive that is filling gives what it has", async (t) => {
  const filling = onlyAt(/status/, (response) =>
    response.writeHead(503).end(JSON.stringify({ phase: "filling", height: 1e9 })),
  );
  const pruned = Array<StandIn>(3).fill(keepingFrom(heightAt(all.length - 1) + 1));
  const { client } = await clientOf(net.network, t, [filling, ...pruned]);
  assert.deepEqual(await heardBy(client), cursors);
});

/** A read from height 7 that the first four peers answer in these ways. */
function readOf(roster: Roster, answers: (History | ApiError)[]): Promise<History> {
  const ask = (peer: Peer) => {
    const answer = at(answers, roster.peers.indexOf(peer));
    return answer instanceof ApiError ? Promise.reject(answer) : Promise.resolve(answer);
  };
  const tally = new PageTally(new Leg("7", true), new Witnesses(() => 2), 50);
  return inquire({ ask, tally }, roster, { hedgeMs: 60_000, patienceMs: 1_000 });
}

const lack = new Lack(new ApiError("pruned", "ask an archive"), [500, 0]);

test("a member that is not ready keeps a read from ending as pruned, and one that has left does not", async () => {
  const roster = new Roster(new Committee(net.network), [0, 1, 2, 3]);
  const answers = [new ApiError("not-ready", "catching up"), lack, lack, lack];
  await assert.rejects(readOf(roster, answers), { code: "not-ready" });
  at(roster.peers, 0).standing = "left";
  await assert.rejects(readOf(roster, answers), { code: "pruned" });
});

test("a liar who gives a page at one address does not call it pruned at another", async () => {
  const { voteKey } = at(net.network.validators, 0);
  const validators = net.network.validators.map((it, i) => (i === 1 ? { ...it, voteKey } : it));
  const roster = new Roster(new Committee({ ...net.network, validators }), [0, 1, 2, 3]);
  const answers = [emptyTo(7, false), lack, lack, emptyTo(999, false)];
  await assert.rejects(readOf(roster, answers), { code: "not-ready" });
  // A page from an address that is no longer its own is no member's, so its lack stands.
  at(roster.peers, 0).standing = "left";
  assert.equal((await readOf(roster, answers)).cursor, "7");
});

/** A liar may well keep every cut. It shows nothing, and says that there is no more. */
const blank = onlyAt(/history/, (response, { url }) =>
  response.end(page([], url.searchParams.has("order") ? "999999999999" : "0.0")),
);

async function listedBy(client: Client, cursor = ""): Promise<string[]> {
  const { items, more, cursor: next } = await client.history(payee.address, { cursor });
  const older = more ? await listedBy(client, next) : [];
  return [...older, ...items.map((item) => item.cursor).toReversed()];
}

test("a liar leads no reader past an archive that is crowded", async (t) => {
  const top = heightAt(all.length - 1) + 1;
  let left = 3;
  const busy = saying(429, "busy");
  const crowded = onlyAt(/history/, (...asked) => (left-- > 0 ? busy : passingOn)(...asked));
  const standIns = [crowded, blank, keepingFrom(top), keepingFrom(top)];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await listedBy(client, `${top}.0`), cursors);
  left = 3;
  assert.deepEqual(await heardBy(client), cursors);
});

test("a liar who plays the archive does not hide that receipts are pruned", async (t) => {
  const top = heightAt(all.length - 1) + 1;
  const standIns = [blank, ...Array<StandIn>(3).fill(keepingFrom(top))];
  const { client } = await clientOf(net.network, t, standIns);
  const follower = client.events(payee.address, 0, AbortSignal.timeout(60_000));
  await assert.rejects(follower.next(), { code: "pruned" });
  await assert.rejects(listedBy(client, `${top}.0`), { code: "pruned" });
});

test("nor does it lead a follower over an archive's gap", async (t) => {
  const paid = new Purse(1, [bob], "gap");
  for (let i = 0; i < 3; i++) await net.submit(payment(paid));
  const news = (await net.client.history(paid.address)).items.toReversed();
  const [below, lost, above] = [at(news, 0), at(news, 1), at(news, 2)];
  const [low, high] = [below.receipt.height, lost.receipt.height];
  const archive = onlyAt(/history/, (response, asked) => {
    const height = parseInt(asked.url.searchParams.get("cursor") ?? "");
    if (height < low) return response.end(page([below], String(low), true));
    return (height < high ? saying(410, "pruned", "gap") : passingOn)(response, asked);
  });
  const liar = onlyAt(/history/, sending(page([], String(high))));
  const pruned = keepingFrom(high + 1);
  const { client } = await clientOf(net.network, t, [archive, liar, pruned, pruned]);
  const after = (height: number) =>
    client.events(paid.address, height, AbortSignal.timeout(60_000));
  const follower = after(low - 1);
  assert.equal(((await follower.next()).value as News).cursor, below.cursor);
  await assert.rejects(follower.next(), { code: "pruned", reason: "gap" });
  assert.equal(((await after(high).next()).value as News).cursor, above.cursor);
});

/** A receipt that is not its cut's first. No client can choose a cut, so it pays until one is. */
async function laterInItsCut(known: readonly News[]): Promise<News> {
  const found = known.findLast(({ cursor }) => !cursor.endsWith(".0"));
  if (found !== undefined) return found;
  const paid = new Purse(1, [bob], "crowd");
  await Promise.all(Array.from({ length: 20 }, () => net.submit(payment(paid))));
  return laterInItsCut((await net.client.history(paid.address)).items.toReversed());
}

test("a liar who ends a history in the middle of a cut does not end it", async (t) => {
  const last = await laterInItsCut(all);
  const { id, height } = last.receipt;
  const liar = onlyAt(/history/, (response, { url }) => {
    const isBelow = url.searchParams.get("cursor") === last.cursor;
    response.end(isBelow ? page([], `${height}.0`) : page([last], last.cursor));
  });
  const pruned = keepingFrom(height + 1);
  const standIns = [onlyAt(/history/, saying(429, "busy")), liar, pruned, pruned];
  const { client } = await clientOf(net.network, t, standIns);
  const { items, more } = await client.history({ deployment: id }, { cursor: `${height + 1}.0` });
  assert.deepEqual([items.length, more], [1, true]);
});

test("a validator that hangs is waited for only while little is proved", () => {
  for (const height of [99, 100]) {
    const tally = new PageTally(new Leg("0", true), new Witnesses(() => 2), 50).ofProvedPages();
    tally.hear(emptyTo(height, true), "archive");
    assert.equal(tally.verdict(false) !== undefined, height === 100);
  }
});

test("the one archive proves its pages, however few cuts fit an answer", async (t) => {
  const sparing = onlyAt(/cuts/, (response, asked) => {
    const { searchParams } = asked.url;
    searchParams.set("limit", String(Math.min(3, Number(searchParams.get("limit")))));
    return passingOn(response, asked);
  });
  const top = heightAt(all.length - 1) + 1;
  const standIns = [sparing, ...Array<StandIn>(3).fill(keepingFrom(top))];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await listedBy(client, `${top}.0`), cursors);
  assert.deepEqual(await heardBy(client), cursors);
});

test("the one archive is asked for fewer cuts once they do not come in time", async (t) => {
  const thin = onlyAt(/cuts/, (response, asked) =>
    (Number(asked.url.searchParams.get("limit")) > 2 ? hangingUp : passingOn)(response, asked),
  );
  const standIns = [thin, ...Array<StandIn>(3).fill(keepingFrom(heightAt(all.length - 1) + 1))];
  const { client } = await clientOf(net.network, t, standIns);
  const from = String(Math.max(0, heightAt(0) - 6));
  assert.deepEqual(await heardBy(client, undefined, from), cursors);
});

test("cuts that lack a receipt, or are of other heights, prove nothing", async (t) => {
  const forging = async (url: URL, forge: (cuts: Buffer) => Buffer) =>
    forge(Buffer.from(await (await fetchOnceReady(url, { headers: BINARY })).arrayBuffer()));
  const lies = [
    (url: URL) => forging(new URL("/v1/cuts?from=1&limit=1", url), (cuts) => cuts),
    (url: URL) =>
      forging(url, (cuts) => {
        const hidden = Buffer.from(payee.address, "hex");
        for (let i; (i = cuts.indexOf(hidden)) >= 0;) cuts.fill(0, i, i + hidden.length);
        return cuts;
      }),
  ];
  const [first, top] = [heightAt(0), heightAt(all.length - 1) + 1];
  for (const lie of lies) {
    const liar: StandIn = async (response, asked) =>
      asked.url.pathname === "/v1/cuts"
        ? response.end(await lie(asked.url))
        : blank(response, asked);
    const standIns = [liar, ...Array<StandIn>(3).fill(keepingFrom(top))];
    const { client } = await clientOf(net.network, t, standIns);
    const follower = client.events(payee.address, first - 1, AbortSignal.timeout(60_000));
    await assert.rejects(follower.next(), { code: "pruned" });
  }
});

test("an archive that is cut off still gives what it has", async (t) => {
  const height = heightAt(all.length - 1);
  const stale = onlyAt(/status/, sending(JSON.stringify({ phase: "stale", height: 1e9 })));
  const standIns = [stale, ...Array<StandIn>(3).fill(keepingFrom(height + 1))];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
});

test("all that is kept begins with the oldest that any validator has", async (t) => {
  const pruned = keepingFrom(heightAt(all.length - 1) + 1);
  const standIns = [pruned, pruned, pruned, keepingFrom(heightAt(0))];
  const { client } = await clientOf(net.network, t, standIns);
  assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
});

test("one validator does not choose the error of a read", async (t) => {
  const lies = ["expired", "bad-request", "unknown"].flatMap((code) =>
    ["pending", "maybe-pruned"].map((reason) => saying(400, code, reason)),
  );
  const pruned = keepingFrom(heightAt(0));
  for (const lie of lies) {
    const late: StandIn = (...asked) => sleep(100).then(() => lie(...asked));
    for (const liar of [lie, late].map((each) => onlyAt(/history/, each))) {
      const { client } = await clientOf(net.network, t, [liar, pruned, pruned, pruned]);
      await assert.rejects(client.events(payee.address, 0).next(), { code: "pruned" });
      assert.deepEqual(await heardBy(client, undefined, "0.0"), cursors);
    }
  }
});

test("one validator cannot say that a contract has retired", async () => {
  const roster = new Roster(new Committee(net.network), [0, 1, 2, 3]);
  const ask = (peer: Peer) =>
    Promise.reject(new ApiError(peer === roster.peers[0] ? "unknown" : "busy", "so I say"));
  const asking = inquire({ ask, tally: new Agreement(new Witnesses(() => 2)) }, roster, {
    hedgeMs: 200,
    patienceMs: 200,
  });
  await assert.rejects(asking, { code: "not-ready" });
});

test("no look-up says that a payment never ran", async (t) => {
  for (const code of ["expired", "invalid"]) {
    const { client } = await clientOf(net.network, t, Array<StandIn>(4).fill(saying(410, code)));
    await assert.rejects(client.receipt(at(all, 0).receipt.id), { code: "false-answer" });
  }
});

test("a page is no longer than was asked for, and other work goes on while it is checked", async () => {
  const committee = new Committee(net.network);
  const peer = new Peer(at(net.network.validators, 0));
  peer.fetch = () => Promise.resolve(page(all, "0"));
  const pages = new Pages(payee.address, committee, peer, new AbortController().signal, (work) =>
    work(),
  );
  await assert.rejects(pages.unplaced(new Leg("0", true), all.length - 1), /longer than was asked/);
  const reading = pages.unplaced(new Leg("0", true), all.length);
  assert.equal(await Promise.race([reading, setImmediate("other work")]), "other work");
  assert.equal((await reading).items.length, all.length);
});

test("the time that checking a page takes is no validator's", async () => {
  const committee = new Committee(net.network);
  const roster = new Roster(committee, []);
  const timing = { hedgeMs: 10, patienceMs: 30 };
  const readCertified = committee.readCertified.bind(committee);
  committee.readCertified = (from) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, timing.patienceMs);
    return readCertified(from);
  };
  const asked: Peer[] = [];
  const ask: Read<History> = (peer, signal, offTheClock) => {
    asked.push(peer);
    peer.fetch = () => Promise.resolve(page(all, "0"));
    const pages = new Pages(payee.address, committee, peer, signal, offTheClock);
    return pages.unplaced(new Leg("0", true), all.length);
  };
  const { items } = await inquire({ ask }, roster, timing);
  assert.deepEqual([items.length, asked.length], [all.length, 1]);
});

test("a read's timers go on once its own work is done", async (t) => {
  const pass = stoppedClock(t);
  const timers = new Timers();
  const order: string[] = [];
  timers.after(10, () => order.push("timer"));
  await timers.offTheClock(() => {
    pass(20);
    return Promise.resolve(order.push("work"));
  });
  pass(9);
  assert.deepEqual(order, ["work"]);
  pass(2);
  assert.deepEqual(order, ["work", "timer"]);
});

test("a liar with two addresses is one witness", async (t) => {
  const forgetful = onlyAt(/history/, saying(410, "pruned"));
  const down = onlyAt(/history/, hangingUp);
  for (const other of [forgetful, lying([], "999999999999")]) {
    const { network } = (await clientOf(net.network, t, [forgetful, other, down, down])).client;
    const { voteKey } = at(network.validators, 0);
    const twice = network.validators.map((it, i) => (i === 1 ? { ...it, voteKey } : it));
    const roster = new Roster(new Committee({ ...network, validators: twice }), []);
    const timing = { hedgeMs: 200, patienceMs: 2_000 };
    const present = { recent: () => Promise.resolve() } as unknown as Present;
    const news = new Histories(roster, present, timing);
    const page = news.after(payee.address, new Leg("0", true), 0, new AbortController().signal);
    await assert.rejects(page, { needsArchive: false });
  }
});

test("the archive's pages do not wait for a validator that has already timed out", async () => {
  const roster = new Roster(new Committee(net.network), [0, 1, 2, 3]);
  const [archive, paused] = [at(roster.peers, 0), at(roster.peers, 1)];
  paused.judge(new Error("timed out"));
  let wasWaitedFor = false;
  const ask = async (peer: Peer, signal: AbortSignal) => {
    if (peer === archive) return { items: [], cursor: "999", more: false, retainedFromHeight: 0 };
    if (peer !== paused) throw new Lack(new ApiError("pruned", "ask an archive"), [500, 0]);
    await once(signal, "abort");
    wasWaitedFor = true;
    throw new Error("timed out");
  };
  const tally = new PageTally(new Leg("7", true), new Witnesses(() => 2), 50);
  const read = inquire({ ask, tally }, roster, { hedgeMs: 50, patienceMs: 60_000 });
  assert.equal(await read.then(() => wasWaitedFor), false);
});

test("those who have left bear out nothing, though a liar calls it pruned", async () => {
  const roster = new Roster(new Committee(net.network), [0, 1, 2, 3]);
  for (const peer of roster.peers.slice(2)) peer.standing = "left";
  const ask = (peer: Peer) =>
    peer.standing === "left"
      ? Promise.resolve({ items: [], cursor: "999", more: false, retainedFromHeight: 0 })
      : Promise.reject(new ApiError(peer === roster.peers[0] ? "pruned" : "busy", "so I say"));
  const tally = new PageTally(new Leg("7", true), new Witnesses(() => 2), 50);
  await assert.rejects(inquire({ ask, tally }, roster, { hedgeMs: 200, patienceMs: 1_000 }));
});

test("a liar who is ahead puts no hole in the newest page", async (t) => {
  const [oldest, newest] = [at(all, 0), at(all, all.length - 1)];
  const isNewest = (url: URL) =>
    url.pathname.endsWith("history") && !url.searchParams.has("cursor");
  const first =
    (items: News[]): StandIn =>
    (response, asked) =>
      isNewest(asked.url) ? response.end(page(items, "0.0")) : passingOn(response, asked);
  const standIns = [first([newest, oldest]), first([oldest]), first([oldest]), first([oldest])];
  const { client } = await clientOf(net.network, t, standIns);
  const { items } = await client.history(payee.address);
  assert.deepEqual(items.map(({ cursor }) => cursor).toReversed(), cursors);
});

test("one liar does not keep a run from ending", async (t) => {
  const source = "new go in { go!(100000) | contract go(@n) = { if (n > 0) { go!(n - 1) } } }";
  const last = await net.deploy(await net.build("long", net.write("long.rho", source)), {
    signers: [alice],
  });
  const running = at((await net.client.run(last)).receipts, 0);
  assert.equal(running.status, "running");
  const liar = t.mock.fn(sending(running.proof));
  const { client } = await clientOf(net.network, t, [onlyAt(/deployments/, liar)]);
  assert.equal((await client.receipt(last.id)).status, "executed");
  assert.equal(liar.mock.callCount(), 1);
});

test("a clock that is ahead stops no read, and lets no liar end a submission", async (t) => {
  const sent = payment(undefined, {
    window: { fromMs: Date.now(), untilMs: Date.now() + 600_000 },
  });
  const now = Date.now.bind(Date);
  t.mock.method(Date, "now", () => now() + 3_600_000);
  const { client } = await clientOf(net.network, t, []);
  assert.equal((await client.history(payee.address)).items.length, all.length);

  const hasty = { patienceMs: 2_000 };
  const tooFew = await clientOf(net.network, t, [hangingUp, hangingUp], hasty);
  await assert.rejects(tooFew.client.history(payee.address));

  const shut = saying(429, "not-admitted");
  const lied = await clientOf(net.network, t, [saying(410, "pruned"), shut, shut, shut], hasty);
  const fate = await lied.client.submit(sent);
  assert.ok(fate.kind === "unknown" && fate.problem.code !== "pruned");
});

test("two stale validators do not bear each other out, and four are reported", async (t) => {
  const stale: StandIn = (response, asked) =>
    asked.url.pathname === "/v1/status"
      ? response.end(JSON.stringify({ phase: "stale", height: 0 }))
      : lying([], "0")(response, asked);
  const { client } = await clientOf(net.network, t, [stale, stale]);
  assert.equal((await client.history(payee.address)).items.length, all.length);
  assert.deepEqual(await heardBy(client), cursors);

  const denying: StandIn = (response, asked) =>
    (asked.url.pathname.includes("deployments") ? saying(404, "unknown") : stale)(response, asked);
  const { id } = at(all, 0).receipt;
  const asker = await clientOf(net.network, t, [denying, denying]);
  assert.equal((await asker.client.receipt(id)).id, id);

  const onBehind = (problem: Error) => {
    throw problem;
  };
  const options = { patienceMs: 3_000, streamSilenceMs: 0, onBehind };
  const behind = await clientOf(net.network, t, Array<StandIn>(4).fill(stale), options);
  await assert.rejects(behind.client.events(payee.address, 0).next());

  const forgetful = onlyAt(/history/, saying(410, "pruned"));
  const lied = await clientOf(net.network, t, [forgetful, stale, stale, stale], options);
  await assert.rejects(lied.client.events(payee.address, 0).next(), { needsArchive: false });
});

test("a cursor is checked at the oldest height that is kept too", async (t) => {
  const standIns = Array<StandIn>(4).fill(onlyAt(/checkpoints\/\d/, saying(410, "pruned")));
  assert.deepEqual(await heardBy((await clientOf(net.network, t, standIns)).client), cursors);
});

test("a stream moves on from a validator that hangs", async (t) => {
  const { client } = await clientOf(net.network, t, [onlyAt(/history|events/, silent)], {
    hedgeMs: 200,
  });
  assert.deepEqual(await heardBy(client), cursors);
});

const PATIENT = { hedgeMs: 600_000, patienceMs: 600_000, streamSilenceMs: 600_000 };
const TIMED = { timeout: 300_000 };

/** Fills the seats, and as many again. Their polls wait until they are released. */
async function crowded(t: TestContext, bell: StandIn, options: Partial<Options> = {}) {
  const idle = Purse.of(SigningKey.development(77)).address;
  const stop = new AbortController();
  setMaxListeners(0, stop.signal);
  t.after(() => stop.abort());
  const polls: ((standIn: StandIn) => unknown)[] = [];
  const seen = { statuses: 0, instead: undefined as StandIn | undefined };
  const full = new EventEmitter();
  const standIns = [bell, streamingOn, streamingOn, streamingOn].map((events): StandIn => {
    return (response, asked) => {
      const path = asked.url.pathname;
      if (path === "/v1/status") seen.statuses++;
      if (path.endsWith("events")) return events(response, asked);
      if (!path.endsWith(`${idle}/history`)) return passingOn(response, asked);
      if (seen.instead) return seen.instead(response, asked);
      return polls.push((standIn) => standIn(response, asked)) === 2 * SEATS && full.emit("full");
    };
  });
  const { client } = await clientOf(net.network, t, standIns, { ...PATIENT, ...options });
  const { height } = await net.client.balance(idle);
  for (let i = 0; i < 2 * SEATS; i++) {
    client.events(idle, height, stop.signal).next().catch(String);
  }
  await once(full, "full");
  const release = (standIn: StandIn) => polls.forEach((poll) => poll((seen.instead = standIn)));
  return { client, polls, seen, release, height, stop: stop.signal };
}

test("idle followers make few requests, and hold up no payment or news", TIMED, async (t) => {
  const { client, polls, seen, height, stop } = await crowded(t, streamingOn);
  assert.ok(seen.statuses < SEATS / 4, `${seen.statuses} asked for the status`);
  const paid = new Purse(1, [bob], "unseated");
  const follower = client.events(paid.address, height, stop);
  for (const each of [payment(paid), payment(paid)]) {
    const [news, fate] = await Promise.all([follower.next(), client.submit(each)]);
    assert.ok(fate.kind === "final" && !news.done);
    assert.equal(news.value.receipt.id, each.id);
  }
  assert.equal(polls.length, 2 * SEATS);
});

test("a stream that lies to a follower with no seat only delays a receipt", TIMED, async (t) => {
  for (const lie of ["id: 999999999999\n\n", "data: {}\nid: 999999999999.0\n\n"]) {
    const { client, release, stop } = await crowded(t, (response) => response.write(lie));
    const heard = heardBy(client, stop);
    release((response) => setTimeout(() => response.end(page([], "999999999999")), 500));
    assert.deepEqual(await heard, cursors);
  }
});

test("a follower with no seat is told when the others find no validator", TIMED, async (t) => {
  const onBehind = (problem: Error, cursor: string) => {
    if (cursor === "0") throw problem;
  };
  const { client, polls, stop } = await crowded(t, silent, { onBehind });
  const unseated = client.events(payee.address, 0, stop).next();
  // Those who are ahead of it get the seats, and keep them.
  for (const poll of polls) poll(saying(400, "bad-request"));
  await assert.rejects(unseated, { code: "bad-request" });
});

test("streams that come as fast as they are read leave the thread to other work", async (t) => {
  const stop = new AbortController();
  t.after(() => stop.abort());
  const peer = new Peer(at(net.network.validators, 0));
  const marks = Buffer.from("id: 1\n\n".repeat(10_000));
  let read = 0;
  const flood = async function* () {
    while (read++ < 1_000) yield await Promise.resolve(marks);
  };
  for (let i = 0; i < 5; i++) {
    const stream = { peer, body: flood(), connection: new AbortController() };
    new Bell(new Leg("7", true), () => Promise.resolve(stream), 60_000, stop.signal).listen();
  }
  await setImmediate();
  assert.ok(read < 20, `${read} pieces were read at once`);
  while (read < 20) await sleep(10);
});

test("a body that hangs can be aborted after a collection", { timeout: 60_000 }, async (t) => {
  setFlagsFromString("--expose-gc");
  const collect = runInNewContext("gc") as () => void;
  const { client } = await clientOf(net.network, t, [(response) => response.write("begun")]);
  const stop = new AbortController();
  const peer = new Peer(at(client.network.validators, 0));
  const body = (await peer.open({ path: "/" }, stop.signal))[Symbol.asyncIterator]();
  await body.next();
  for (let i = 0; i < 5; i++) await setImmediate().then(collect);
  const aborted = once(stop.signal, "abort");
  stop.abort();
  await aborted;
  await assert.rejects(body.next());
});

test("a dry run shows a validator no signature", async (t) => {
  const seen: Deployment[] = [];
  const spy = onlyAt(/dry-runs/, (response, asked) => {
    seen.push(Deployment.fromBytes(asked.body));
    return passingOn(response, asked);
  });
  const { client } = await clientOf(net.network, t, [spy]);
  assert.equal((await client.dryRun(payment())).status, "executed");
  assert.deepEqual(at(seen, 0).awaitedSigners, [alice.publicKey]);
});

test("a flood of answers is a false answer", async (t) => {
  const frame = Buffer.alloc(4 + 1 + 2 * 1_000);
  frame.writeUInt32BE(frame.length - 4);
  frame[4] = 1;
  const flooding = onlyAt(/batches/, sending(frame));
  const { client, asked } = await clientOf(net.network, t, [flooding]);
  assert.equal((await client.submit(payment())).kind, "final");
  await client.submit(payment());
  assert.deepEqual(asked, [1], "a liar is avoided");
});

test("a pin is not one validator's to choose", async (t) => {
  const source = net.write("desk.rho", "new desk in { publish desk | contract desk() = { Nil } }");
  const { id, height } = await net.deploy(await net.build("desk", source), { signers: [bob] });
  const liar = onlyAt(/names/, sending(JSON.stringify({ deployment: "11".repeat(32) })));
  const { client } = await clientOf(net.network, t, [liar]);
  const name = { publisher: Purse.of(bob).address, label: "desk" };
  assert.equal((await client.published(name, height)).pin, id);
  await assert.rejects(client.state({ ...name, label: "." }), /no URL can hold/);
});

test("nor is a contract's state, or what a dry run foretells", async (t) => {
  const source =
    "new box, kept in { publish box | contract box() = { for (@_ <- kept) { Nil } } | kept!(5) }";
  const box = await net.build("box", net.write("box.rho", source));
  const { height: minHeight } = await net.deploy(box, { signers: [bob] });
  const name = { publisher: Purse.of(bob).address, label: "box" };
  const altering = onlyAt(/state|dry-runs/, async (response, asked) => {
    if (asked.body.length > 0)
      return passingOn(response, { ...asked, body: new Uint8Array(payment(payee).toBytes()) });
    return response.end((await (await fetchOnceReady(asked.url)).text()).replace('"5"', '"6"'));
  });
  const { client } = await clientOf(net.network, t, [altering]);
  assert.deepEqual((await client.state(name, { minHeight })).messages[0]?.fields, [5n]);
  const passed = new EventEmitter();
  const hasPassed = once(passed, "on");
  const ahead = onlyAt(/state/, async (response, { url }) => {
    const page = (await (await fetchOnceReady(url)).json()) as object;
    await hasPassed;
    response.end(JSON.stringify({ ...page, height: 1e12 }));
  });
  const first = onlyAt(/state/, async (response, asked) => {
    await passingOn(response, asked);
    await sleep(100).then(() => passed.emit("on"));
  });
  const misled = await clientOf(net.network, t, [ahead, first]);
  assert.ok((await misled.client.state(name, { minHeight })).height < 1e12);
  const behind = onlyAt(/state/, async (response, { url }) => {
    response.end(
      JSON.stringify({ ...((await (await fetchOnceReady(url)).json()) as object), height: 1 }),
    );
  });
  const lowered = await clientOf(net.network, t, [behind]);
  assert.ok((await lowered.client.state(name, { minHeight })).height >= minHeight);
  assert.ok((await lowered.client.state(name)).height >= minHeight);
  const tried = payment();
  assert.equal((await client.dryRun(tried)).id, tried.id);
});

test("what later rules may take is not invalid, and what is open has not expired", async (t) => {
  const words = [
    saying(400, "invalid", "malformed"),
    saying(400, "invalid", "bad-program", "it has version 2, and this network's rules 3 run none"),
    saying(410, "expired"),
  ];
  for (const word of words) {
    const standIns = Array<StandIn>(4).fill(onlyAt(/batches/, word));
    const { client } = await clientOf(net.network, t, standIns, { patienceMs: 2_000 });
    assert.equal((await client.submit(payment())).kind, "unknown");
  }
});

test("no reason lets one validator say that a payment will not run", async (t) => {
  const shut = onlyAt(/batches/, hangingUp);
  for (const code of ["pruned", "expired"]) {
    const liar = onlyAt(/batches/, saying(410, code, "malformed"));
    const { client } = await clientOf(net.network, t, [liar, shut, shut, shut], {
      patienceMs: 1_000,
    });
    const fate = await client.submit(payment());
    assert.ok(fate.kind === "unknown");
    assert.notEqual(fate.problem.code, code);
  }
});

test("a file with a signature that does not hold is refused", () => {
  const forged = payment().toBytes();
  const nonceAt = 44;
  const altered = Deployment.fromBytes(forged.with(nonceAt + 2, (forged[nonceAt + 2] ?? 0) ^ 1));
  assert.throws(() => Deployment.parse(altered.toText()), /no signature/);
});

test("one that has left is no witness, and a client finds the validators that remain", async (t) => {
  const paid = payment();
  await net.submit(paid);
  await net.remove(0);
  // A client that hears no validator within a second can be misled so soon after a handover.
  t.mock.method(AbortSignal, "timeout", () => new AbortController().signal);
  // The same bytes, to a client that takes their window for closed.
  const closed = Object.create(paid, {
    intent: { value: { ...paid.intent, untilMs: paid.intent.fromMs } },
    toBytes: { value: () => paid.toBytes() },
  }) as Deployment;

  // The handover gives the real addresses, so what is said at these is no member's word.
  // While the others are silent, no receipt can overtake a false verdict.
  const expired = saying(410, "expired");
  for (const other of [saying(429, "not-admitted"), silent]) {
    const standIns = [expired, expired, other, other].map((each) => onlyAt(/batches/, each));
    const { client } = await clientOf(net.network, t, standIns);
    assert.equal((await client.submit(closed)).kind, "final");
  }
});
