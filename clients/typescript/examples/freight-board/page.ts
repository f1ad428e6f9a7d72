// The page talks to the validators itself, and verifies each receipt. Its server only pays the fuel.
import {
  Client,
  Deployment,
  type Fate,
  formatAddress,
  parseNetwork,
  Purse,
  type TypedCall,
} from "@tollgate/client";
import bindings from "./board.bindings.js";
import { Outbox } from "./outbox.js";
import { currentKey, waysIn } from "./sign-in.js";

const RETRY_MS = 1_000;
const SLOW_MS = 3_000;
const SPONSOR_MS = 15_000;
const SAVED = "Sending… Your call is saved, and is waiting for the network. You may reload.";
const DOUBLE_CLICK_MS = 1_000;
const controls = document.getElementById("controls") as HTMLFieldSetElement;

const setup = (await (await fetch("setup.json")).json()) as Record<
  "network" | "operator" | "dollar",
  string
>;
const client = new Client(parseNetwork(setup.network));
const outbox = new Outbox(client);
const operator = Purse.of(setup.operator);
const hadCall = !outbox.isEmpty;
if (hadCall) show("status", SAVED);
const board = await reading(() =>
  client.service(bindings, { publisher: operator.address, label: "freight" }),
);
const { methods, tables } = board;
const { dollar } = setup;
const key = await currentKey();
const me = formatAddress(Purse.of(key).address);
const sponsored = { signers: [key], purses: { payer: operator } } as const;

function show(id: string, ...children: (Node | string)[]): void {
  document.getElementById(id)?.replaceChildren(...children);
}

async function retrying<T>(read: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      const result = await read();
      show("trouble");
      return result;
    } catch (thrown) {
      show("trouble", `This page may be out of date: ${messageOf(thrown)}`);
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

/** The client waits out a stall in silence, so the page says so. */
async function reading<T>(read: () => Promise<T>): Promise<T> {
  return retrying(() => {
    const slow = setTimeout(() => show("trouble", "Waiting for the network…"), SLOW_MS);
    return read().finally(() => clearTimeout(slow));
  });
}

function element(tag: string, ...children: (Node | string)[]): HTMLElement {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

function describe(fate: Fate): string {
  if (fate.kind !== "final")
    return "problem" in fate ? `${fate.kind}: ${fate.problem.message}` : fate.kind;
  const { receipt } = fate;
  if (receipt.status === "refused") return `refused: ${receipt.refusal.code}`;
  return receipt.status === "faulted" ? `aborted: ${receipt.faults[0]?.message ?? ""}` : "executed";
}

function messageOf(thrown: unknown): string {
  return thrown instanceof Error ? thrown.message : String(thrown);
}

/** Nothing can be clicked meanwhile. */
async function whileSending(work: () => Promise<string>): Promise<void> {
  if (controls.disabled) return;
  controls.disabled = true;
  show("status", outbox.isEmpty ? "Sending…" : SAVED);
  const slow = setInterval(() => outbox.isEmpty || show("status", SAVED), SLOW_MS);
  show("status", await work().catch(messageOf));
  clearInterval(slow);
  controls.disabled = false;
}

async function resume(): Promise<string> {
  const fate = await outbox.resume();
  return `Your last call: ${fate ? describe(fate) : "see the tab that sent it"}`;
}

/** The call still lacks our signature, so it cannot run if this fails. */
async function sponsor(call: Deployment): Promise<Deployment> {
  const signal = AbortSignal.timeout(SPONSOR_MS);
  const { ok, text } = await fetch("sponsor", { method: "POST", body: call.toText(), signal })
    .then(async (answer) => ({ ok: answer.ok, text: await answer.text() }))
    .catch(() => ({ ok: false, text: "Not sent: the board's server did not answer. Try again." }));
  if (!ok) throw new Error(text);
  return Deployment.parse(text);
}

function send(build: () => TypedCall<unknown>, onExecuted?: () => void): void {
  void whileSending(async () => {
    const fate = await outbox.send(async () => {
      const call = build();
      return call.signed(await sponsor(call.deployment));
    });
    if (!fate) return `Not sent. ${await resume()}`;
    if (fate.kind === "final" && fate.receipt.status === "executed") onExecuted?.();
    return describe(fate);
  });
}

let clickedMs = -Infinity;

function button(label: string, build: () => TypedCall<unknown>): HTMLElement {
  // By a second click or tap the list may have moved, and another button be there.
  const onclick = ({ detail, timeStamp }: MouseEvent) => {
    if (detail > 1 || timeStamp - clickedMs < DOUBLE_CLICK_MS) return;
    clickedMs = timeStamp;
    send(build);
  };
  return Object.assign(element("button", label), { onclick });
}

function onSubmit(id: string, build: (field: (name: string) => string) => TypedCall<unknown>) {
  const form = document.getElementById(id) as HTMLFormElement;
  form.onsubmit = (event) => {
    event.preventDefault();
    const fields = new FormData(form);
    send(
      () => build((name) => fields.get(name) as string),
      () => form.reset(),
    );
  };
}

/** Shows each list, and returns a height whose changes all of them include. */
async function refresh(minHeight: number): Promise<number> {
  const [loads, bids, mine, purse] = await Promise.all([
    tables.loads.all({ minHeight }),
    tables.bids.all({ minHeight }),
    tables.bidsBy.all({ minHeight, under: { carrier: me } }),
    client.assetBalance(me, dollar, minHeight),
  ]);
  const listed = loads.value.map(({ key: load, row }) => {
    const ifMine = (action: HTMLElement) => (row.shipper === me ? action : "");
    const offers = bids.value
      .filter((bid) => bid.key.load === load)
      .map(({ key: { carrier }, row: price }) =>
        element(
          "li",
          `${price} from ${carrier === me ? "you" : `${carrier.slice(0, 12)}…`}`,
          ifMine(button("Award", () => methods.award({ load, carrier, price }, sponsored))),
        ),
      );
    const cancel = ifMine(button("Cancel", () => methods.cancel({ load }, sponsored)));
    const title = `Load ${load}: ${row.route}, up to ${row.budget}`;
    return element("li", title, cancel, element("ul", ...offers));
  });
  const own = mine.value.map(({ key: { load }, row: price }) => {
    const withdraw = button("Withdraw", () => methods.withdraw({ load }, sponsored));
    return element("li", `${price} on load ${load}`, withdraw);
  });
  show("loads", ...listed);
  show("mine", ...own);
  show("dollars", String(purse.balance));
  return Math.min(loads.height, bids.height, mine.height, purse.height);
}

show("me", me);
show(
  "sign-in",
  ...Object.entries(waysIn(key)).map(([label, enter]) => {
    const onclick = () =>
      void enter().catch((thrown: unknown) => show("status", messageOf(thrown)));
    return Object.assign(element("button", label), { onclick });
  }),
);
controls.disabled = false;
onSubmit("post", (field) =>
  methods.post(
    { route: field("route"), budget: BigInt(field("budget")) },
    { ...sponsored, assets: { budget: dollar } },
  ),
);
onSubmit("bid", (field) =>
  methods.bid({ load: BigInt(field("load")), price: BigInt(field("price")) }, sponsored),
);

if (hadCall) void whileSending(resume);

let shown = Promise.resolve(0);
// Every call of the service is in its name's history, and every dollar of ours in our purse's.
for (const subject of [board.name, Purse.of(key).address]) {
  void retrying(async () => {
    shown = shown.then((at) => reading(() => refresh(at)));
    for await (const { receipt } of client.events(subject, await shown)) {
      const { height } = receipt;
      shown = shown.then((at) => (at < height ? reading(() => refresh(height)) : at));
      await shown;
    }
  });
}
