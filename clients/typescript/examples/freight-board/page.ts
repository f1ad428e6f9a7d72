// The page talks to the validators itself, and verifies each receipt. Its server only pays the fuel.
import {
  Client,
  Deployment,
  formatAddress,
  parseNetwork,
  Purse,
  type TypedCall,
} from "@tollgate/client";
import bindings from "./board.bindings.js";
import { ownKey } from "./own-key.js";

const RETRY_MS = 1_000;

const setup = (await (await fetch("setup.json")).json()) as Record<
  "network" | "operator" | "dollar",
  string
>;
const client = new Client(parseNetwork(setup.network));
const operator = Purse.of(setup.operator);
const board = await client.service(bindings, { publisher: operator.address, label: "freight" });
const { methods, tables } = board;
const { dollar } = setup;
const key = await ownKey();
const me = formatAddress(Purse.of(key).address);
const sponsored = { signers: [key], purses: { payer: operator } } as const;

function show(id: string, ...children: (Node | string)[]): void {
  document.getElementById(id)?.replaceChildren(...children);
}

function element(tag: string, ...children: (Node | string)[]): HTMLElement {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

async function send(build: () => TypedCall<unknown>): Promise<void> {
  show("status", "Sending…");
  try {
    const call = build();
    const answer = await fetch("sponsor", { method: "POST", body: call.deployment.toText() });
    if (!answer.ok) throw new Error(await answer.text());
    const paid = Deployment.parse(await answer.text());
    let outcome = await call.submit(paid);
    // It may have run, so send the same one: a new one could pay twice.
    while (outcome.kind === "unknown" && outcome.problem.code !== "pruned")
      outcome = await call.submit(paid);
    show("status", "message" in outcome ? `${outcome.kind}: ${outcome.message}` : outcome.kind);
  } catch (thrown) {
    show("status", String(thrown));
  }
}

function button(label: string, build: () => TypedCall<unknown>): HTMLElement {
  return Object.assign(element("button", label), { onclick: () => send(build) });
}

function onSubmit(id: string, build: (field: (name: string) => string) => TypedCall<unknown>) {
  const form = document.getElementById(id) as HTMLFormElement;
  form.onsubmit = (event) => {
    event.preventDefault();
    void send(() => build((name) => new FormData(form).get(name) as string));
  };
}

/** Shows the first page of each list, and returns a height whose changes all of them include. */
async function refresh(minHeight: number): Promise<number> {
  const [loads, bids, mine, purse] = await Promise.all([
    tables.loads.rows({ minHeight }),
    tables.bids.rows({ minHeight, limit: 1000 }),
    tables.bidsBy.rows({ minHeight, under: { carrier: me } }),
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
onSubmit("post", (field) =>
  methods.post({ route: field("route"), budget: BigInt(field("budget")) }, sponsored),
);
onSubmit("bid", (field) =>
  methods.bid({ load: BigInt(field("load")), price: BigInt(field("price")) }, sponsored),
);

// Every call of the service is in its name's history.
for (;;) {
  try {
    let shown = await refresh(0);
    for await (const { receipt } of client.events(board.name, shown)) {
      if (receipt.height > shown) shown = await refresh(receipt.height);
    }
  } catch (thrown) {
    show("status", String(thrown));
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}
