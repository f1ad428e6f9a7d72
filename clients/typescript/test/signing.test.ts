// What the package refuses to sign, and options that must not end a payment.
import assert from "node:assert/strict";
import { resolve } from "node:path";
import { after, test } from "node:test";
import { base64 } from "@scure/base";
import { readHeader } from "../src/header.js";
import {
  Account,
  address,
  Client,
  replaceOwners,
  Deployment,
  changeProgram,
  finishRecovery,
  payment as referenced,
  paymentProgram,
  formatAddress,
  formatPublicKey,
  p256Signer,
  TOKEN,
  Purse,
  SigningKey,
  SPONSORED_TOKENS,
} from "../src/index.js";
import { Devnet } from "./devnet.js";
import { until } from "./waiting.js";

const net = await Devnet.start();
after(() => net.stop());
const transfer = await net.build("transfer");
const [user, sponsor] = [SigningKey.development(1), SigningKey.development(2)];
const [payer, to] = [Purse.of(sponsor), address(Purse.of(user))];
const payment = { signers: [user] as const, arguments: { to, amount: 5n } };

test("a sponsor pays a bond only if it says so", async () => {
  const source = net.write("bond.rho", "deposit(draw(payer, 900), deployer())");
  const bond = await net.build("bond", source);
  const both = { signers: [user, sponsor] as const, purses: { payer } };
  assert.throws(() => bond.call(net.network, both), /draws on payer/);
  const asked = Deployment.parse(bond.call(net.network, { ...both, signers: [user] }).toText());
  assert.throws(() => asked.signedBy(sponsor), /draws on payer/);
  const bare = Deployment.unsigned(asked.intent, new Uint8Array());
  assert.throws(() => bare.signedBy(sponsor), /not attached/);
  assert.equal((await net.submit(bond.checked(asked).fundedBy(sponsor))).charge.paid, 900n);
});

test("a sponsor puts up no more than the ceiling", async () => {
  const asking = (terms: { ceiling?: bigint | null }) =>
    Deployment.parse(
      transfer.call(net.network, { ...payment, purses: { payer }, ...terms }).toText(),
    );
  for (const terms of [{}, { ceiling: null }, { ceiling: 501n }])
    assert.throws(() => asking(terms).sponsoredBy(sponsor, 500n), /ceiling of at most 500/);
  const run = async (ceiling: bigint) =>
    (await net.submit(asking({ ceiling }).sponsoredBy(sponsor, 500n))).status;
  assert.equal(await run(500n), "executed");
  assert.equal(await run(0n), "refused");
});

test("a sponsor who names no limit still has one", async () => {
  const source = "param note: String\nnew it in { publish it | contract it(ret) = { ret!(note) } }";
  const hoard = await net.build("hoard", net.write("hoard.rho", source));
  const call = { signers: [user] as const, purses: { payer }, allowFaults: true };
  const asking = (terms: { ceiling?: bigint | null }) =>
    Deployment.parse(
      hoard.call(net.network, { ...call, arguments: { note: "x" }, ...terms }).toText(),
    );
  assert.equal(asking({}).intent.ceiling, SPONSORED_TOKENS);
  for (const ceiling of [null, SPONSORED_TOKENS + 1n]) {
    const asked = asking({ ceiling });
    assert.throws(() => asked.sponsoredBy(sponsor), /ceiling of at most/);
    assert.throws(() => asked.signedBy(sponsor), /ceiling of at most/);
    await assert.rejects(asked.signedWith(sponsor), /ceiling of at most/);
    assert.match(asked.sponsorsExcess(sponsor.publicKey) ?? "", /ceiling of at most/);
  }
});

test("what was written elsewhere is co-signed only once it has passed the checks", async () => {
  const escrow = await net.build("escrow");
  const written = (deadline: bigint) =>
    Deployment.parse(
      escrow
        .call(net.network, {
          signers: [user],
          purses: { payer: new Purse(2, [user, sponsor]), wallet: Purse.of(user) },
          arguments: { shipment: "s", consignee: to, carrier: to, amount: 5n, deadline },
          allowFaults: true,
        })
        .toText(),
    );
  const [sound, late] = [written(BigInt(Date.now() + 86_400_000)), written(1_900_000_000n)];
  assert.throws(() => sound.fundedBy(sponsor), /program.checked/);
  assert.throws(() => sound.withoutSignatures().fundedBy(sponsor), /program.checked/);
  assert.throws(() => transfer.checked(sound), /another program/);
  assert.throws(() => escrow.checked(late), /deadline is a time/);
  assert.deepEqual(escrow.checked(sound).fundedBy(sponsor).awaitedSigners, []);
});

test("no purse is bound to a program whose imports its spender chooses", async () => {
  const bid = await net.build("bid");
  assert.throws(() => new Purse(1, [user], "", bid), /has an import/);
  assert.throws(() => new Purse(1, [user], "", bid.hash as never), /not its hash/);
  const made = ["--owner", "dev:1", "--only-program", "bid.json", "--made-earlier"];
  await net.run("purse", "new", "earlier.purse", ...made);
  assert.equal(Purse.parse(net.read("earlier.purse")).program, bid.hash);
});

test("an account keeps its address while its keys change", async () => {
  const [lost, a, b] = [
    SigningKey.development(20),
    SigningKey.development(21),
    SigningKey.development(22),
  ];
  const first = Account.first(lost);
  assert.equal((await net.client.owners(first.address)).owners, undefined);
  const next = first.withOwners([a, b], 2);
  const asked = Deployment.parse(
    replaceOwners(net.network, first, next, { purses: { payer } }).toText(),
  );
  const { status, height } = await net.submit(asked.sponsoredBy(sponsor));
  assert.equal(status, "executed");
  assert.deepEqual((await net.client.owners(first.address, height)).owners, next.owners);

  const paid = await net.submit(transfer.call(net.network, { ...payment, signers: [next] }));
  assert.equal(paid.status, "executed");
  const impatient = new Client(net.network, { patienceMs: 1_500 });
  assert.equal(
    (await impatient.submit(transfer.call(net.network, { ...payment, signers: [lost] }))).kind,
    "unknown",
  );

  // An owner who is asked to sponsor does not sign the account away.
  const half = new Account(next.owners, [a]);
  const theft = Deployment.parse(
    replaceOwners(net.network, half, half.withOwners([a], 1), {
      purses: { payer: Purse.of(b) },
    }).toText(),
  );
  assert.throws(() => theft.sponsoredBy(b), /does not own the paying purse/);
  assert.throws(() => theft.allowingFaults().signedBy(b), /a sponsor gives only/);

  // An owner who replaces their own key keeps their place, and the old key loses it.
  const c = SigningKey.development(23);
  const moved = Account.first(a).withOwners([c]);
  const move = await net.submit(replaceOwners(net.network, Account.first(a), moved));
  await net.client.owners(moved.address, move.height);
  const through = new Account(next.owners, [moved, b]);
  const seated = transfer.call(net.network, { ...payment, signers: [through] });
  assert.equal((await net.submit(Deployment.parse(seated.toText()))).status, "executed");
  const stale = transfer.call(net.network, { ...payment, signers: [next] });
  assert.equal((await impatient.submit(stale)).kind, "unknown");
  const lent = transfer.call(net.network, {
    ...payment,
    signers: [new Account(next.owners, [new Account(moved.owners, []), b])],
    purses: { payer: Purse.of(c) },
  });
  assert.throws(() => lent.sponsoredBy(c), /a sponsor gives only/);
});

test("a bound purse is paid only once its program is seen to have no import", async () => {
  net.write("chime.rho", "new chime in { publish chime | contract chime() = { Nil } }");
  const strike = await net.build(
    "strike",
    net.write("strike.rho", 'import chime from "chime.rho" chime!()'),
  );
  const bind = (name: string, ...words: string[]) =>
    net.run("purse", "new", name, "--owner", "dev:0", "--only-program", ...words);
  await Promise.all([
    bind("old.purse", "strike.json", "--made-earlier"),
    bind("sound.purse", "transfer.json"),
  ]);
  const [old, sound] = [net.read("old.purse"), net.read("sound.purse")];

  assert.throws(() => address(Purse.parse(old)), /bound to a program/);
  assert.throws(() => Purse.parse(old, strike), /has an import/);
  assert.throws(() => Purse.parse(old, transfer), /not bound to that/);
  assert.deepEqual(
    address(Purse.parse(sound, transfer)),
    address(formatAddress(Purse.parse(sound).address)),
  );
});

test("a P-256 key signs from its file, and from WebCrypto", async () => {
  await net.run("key", "new", "card.key", "--kind", "p256");
  const pair = await crypto.subtle.generateKey({ name: "ECDSA", namedCurve: "P-256" }, false, [
    "sign",
  ]);
  const shown = new Uint8Array(await crypto.subtle.exportKey("spki", pair.publicKey));
  const signerWith = (hash: string) =>
    p256Signer(
      shown,
      async (message) =>
        new Uint8Array(
          await crypto.subtle.sign(
            { name: "ECDSA", hash },
            pair.privateKey,
            Uint8Array.from(message),
          ),
        ),
    );
  await assert.rejects(async () => signerWith("SHA-384"), /validators would refuse/);
  const outside = await signerWith("SHA-256");
  const first = Account.first(SigningKey.development(24));
  const next = first.withOwners([SigningKey.parse(net.read("card.key")), outside], 2);
  const change = await replaceOwners(net.network, first, next).signedWith(outside);
  assert.equal((await net.submit(Deployment.parse(change.toText()))).status, "executed");
});

test("a limited key pays within its allowance, until it is revoked", async () => {
  const source =
    "param to: Address, amount: Nat\npurse wallet\natomic { deposit(draw(wallet, amount), to) }";
  const pay = await net.build("pay", net.write("pay.rho", source));
  const [first, bot] = [Account.first(SigningKey.development(25)), SigningKey.development(26)];
  const limits = {
    untilMs: Date.now() + 3_600_000,
    periodMs: 2 ** 50,
    methods: [],
    allowances: [{ asset: TOKEN, amount: 1_000n }],
    payees: [payer.address],
  };
  const firm = first.allowing(bot, limits);
  const { height } = await net.submit(replaceOwners(net.network, first, firm));
  assert.deepEqual((await net.client.owners(firm.address, height)).owners, firm.owners);
  const spend = () =>
    pay.call(net.network, {
      signers: [Account.limited(firm.owners, bot)],
      arguments: { to: address(payer), amount: 600n },
    });
  const both = await Promise.all(
    [spend(), Deployment.parse(spend().toText())].map((it) => net.submit(it)),
  );
  assert.deepEqual(both.map((it) => it.status).sort(), ["executed", "refused"]);
  const { left } = await net.client.owners(firm.address, Math.max(...both.map((it) => it.height)));
  const fuel = both.reduce((sum, it) => sum + it.reductions, 0n);
  assert.deepEqual(left, [{ key: bot.publicKey, asset: TOKEN, amount: 400n - fuel }]);
  await net.reach((await net.submit(replaceOwners(net.network, firm, firm.revoking(bot)))).height);
  assert.equal(
    (await new Client(net.network, { patienceMs: 1_500 }).submit(spend())).kind,
    "unknown",
  );
});

test("guardians propose new owners, who must wait, and the owners cancel", async () => {
  const [lost, friend, heir] = [27, 28, 29].map((it) => SigningKey.development(it)) as [
    SigningKey,
    SigningKey,
    SigningKey,
  ];
  const firm = Account.first(lost).withGuardians([friend], 1, 3_600_000);
  await net.reach((await net.submit(replaceOwners(net.network, Account.first(lost), firm))).height);
  const guardians = Account.guarded(firm.owners, [friend]);
  const next = guardians.recoveredBy([heir]);
  const proposal = replaceOwners(net.network, guardians, next, { purses: { payer } });
  const proposed = await net.submit(Deployment.parse(proposal.toText()).sponsoredBy(sponsor));
  const { height, timeMs } = proposed;
  const trail = (await net.client.particulars([proposed])).get(proposal.id);
  assert.deepEqual([trail?.role, trail?.newOwners], ["guardians", next.owners]);
  const selfPaid = replaceOwners(net.network, guardians, next, {
    purses: { payer: Purse.of(friend) },
  });
  assert.ok(selfPaid.isAuthorized(net.network));
  const seen = await net.client.owners(firm.address, height);
  assert.deepEqual(
    [seen.owners, seen.recovery],
    [firm.owners, { next: next.owners, fromMs: timeMs + 3_600_000 }],
  );
  await net.reach(height);
  const early = await new Client(net.network, { patienceMs: 1_500 }).submit(
    finishRecovery(net.network, next),
  );
  assert.match(
    "problem" in early ? early.problem.message : early.kind,
    /its recovery can be finished from/,
  );
  const cancel = await net.submit(replaceOwners(net.network, firm, firm.renewed()));
  assert.equal((await net.client.owners(firm.address, cancel.height)).recovery, undefined);
});

test("a sponsor pays for fuel, but lends no purse and no voice", async () => {
  const sponsored = transfer.call(net.network, { ...payment, purses: { payer } });
  assert.equal((await net.submit(sponsored.sponsoredBy(sponsor))).status, "executed");
  for (const wallet of [payer, new Purse(1, [sponsor], "savings"), new Purse(2, [user, sponsor])]) {
    const asked = transfer.call(net.network, { ...payment, purses: { payer, wallet } });
    assert.throws(() => asked.signedBy(sponsor), /is the sponsor's/);
  }
  const purses = { wallet: Purse.of(user) };
  const posing = transfer.call(net.network, { ...payment, signers: [sponsor.publicKey], purses });
  assert.throws(() => posing.sponsoredBy(sponsor), /speak for the sponsor/);
});

test("a co-signer lends a shared purse's voice only if it says so", async () => {
  const plain = await net.build("plain", net.write("plain.rho", "Nil"));
  const written = plain.call(net.network, {
    signers: [user, sponsor.publicKey],
    purses: { payer: new Purse(1, [user, sponsor]) },
  });
  const asked = Deployment.parse(written.toText());
  assert.throws(() => asked.signedBy(sponsor), /speaks for/);
  assert.deepEqual(plain.checked(asked).fundedBy(sponsor).awaitedSigners, []);
});

test("an atomic block does not speak for its sponsor", async () => {
  const block = await net.build(
    "block",
    net.write("block.rho", "purse wallet\natomic as wallet { return 1 }"),
  );
  const signers = [user, sponsor] as const;
  assert.throws(
    () => block.call(net.network, { signers, purses: { payer, wallet: payer } }),
    /speak for/,
  );
  assert.deepEqual(block.call(net.network, { signers, purses: { payer } }).awaitedSigners, []);
});

test("a service's purse that is left out is not also another", async () => {
  const source = 'purse carrier, bank\nservice "hedge" ends never { cell n: Nat }';
  const hedge = await net.build("hedge", net.write("hedge.rho", source));
  const given = (purses: Record<string, Purse>) => () =>
    hedge.call(net.network, { signers: [user], purses });
  const own = Purse.of(user);
  assert.throws(given({}), /carrier and bank would be one purse/);
  assert.throws(given({ bank: own }), /one purse/);
  assert.doesNotThrow(given({ bank: payer }));
  assert.doesNotThrow(given({ carrier: own, bank: own }));
});

test("a header's draws are found behind every kind of entry", async () => {
  const source = `param a: Nat, b: Nat, rows: List
    purse one, two, three
    new ask in { publish ask | contract ask(@list: List, ret) = { ret!(list.length()) } |
      @"open"!(1) | deposit(draw(three, a * b / 7 + sum(rows, 1)), one) | deposit(draw(one, sum(rows, 0)), two) }`;
  await net.build("all", net.write("all.rho", source));
  const { program } = JSON.parse(net.read("all.json")) as { program: string };
  assert.deepEqual(readHeader(base64.decode(program)).draws, [3, 1]);
});

test("a deadline that has passed, or is in another unit, is not signed", async () => {
  const escrow = await net.build("escrow");
  const until = (deadline: bigint) => () =>
    escrow.call(net.network, {
      signers: [user],
      arguments: { shipment: "s", consignee: to, carrier: to, amount: 1_900_000_000n, deadline },
    });
  const [nowMs, dayMs] = [BigInt(Date.now()), 86_400_000n];
  for (const past of [(nowMs + dayMs) / 1_000n, nowMs - dayMs, dayMs])
    assert.throws(until(past), /deadline is a time, and \d+ has passed/);
  const service = await net.build("service", resolve("examples/services/auction.rho"));
  const inSeconds = { lot: "7", reserve: 1n, closeAt: nowMs / 1_000n };
  assert.throws(
    () => service.call(net.network, { signers: [user], arguments: inSeconds }),
    /closeAt is a time/,
  );
  assert.throws(until(nowMs * 1_000n), /will never come/);
  for (const meant of [nowMs + dayMs, 0n, 2n ** 50n]) assert.doesNotThrow(until(meant));
});

test("a time too long for a timer is waited, and one that is no time is refused", async () => {
  for (const ms of [2 ** 31, Infinity, undefined as unknown as number]) {
    const client = new Client(net.network, { patienceMs: ms, hedgeMs: ms, streamSilenceMs: ms });
    assert.equal((await client.submit(transfer.call(net.network, payment))).kind, "final");
    assert.equal((await client.balance(payer.address)).address, payer.address);
  }
  for (const patienceMs of [NaN, -1])
    assert.throws(() => new Client(net.network, { patienceMs }), /patienceMs must be/);
});

const [cy, di] = [SigningKey.development(31), SigningKey.development(32)];
const pair = Account.first(SigningKey.development(30)).withOwners([cy, di], 2);

test("an owner's key signs for no one else unasked", () => {
  const written = () =>
    Deployment.parse(
      transfer
        .call(net.network, {
          ...payment,
          signers: [new Account(pair.owners, [cy])],
          purses: { payer: Purse.of(pair), wallet: Purse.of(pair) },
        })
        .toText(),
    ).allowingFaults();
  assert.deepEqual(written().fundedBy(di).awaitedSigners, []);
  assert.deepEqual(written().fundedBy(di, [pair]).awaitedSigners, []);
  assert.throws(() => written().fundedBy(di, [user]), /was not named/);
  const trap = Deployment.parse(
    transfer
      .call(net.network, {
        ...payment,
        signers: [di.publicKey, new Account(pair.owners, [])],
        purses: { wallet: Purse.of(pair) },
      })
      .toText(),
  ).allowingFaults();
  assert.deepEqual(trap.signsFor(di.publicKey), [Purse.of(di).address, pair.address]);
  assert.throws(() => trap.fundedBy(di), /was not named/);
  assert.throws(() => trap.fundedBy(di, [pair]), /was not named/);
  assert.deepEqual(trap.fundedBy(di, [di, pair]).awaitedSigners, [cy.publicKey]);
});

test("new owners keep the threshold, and guardians only if told", () => {
  assert.equal(pair.withOwners([cy, user, sponsor]).owners.threshold, 2);
  assert.throws(() => pair.withOwners([cy]), /threshold of 2/);
  const guarded = pair.withGuardians([user], 1, 3_600_000);
  assert.equal(Account.guarded(guarded.owners, [user]).recoveredBy([cy, di]).owners.threshold, 2);
  assert.throws(() => guarded.withOwners([cy], 1), /keepGuardians/);
  for (const keepGuardians of [true, false])
    assert.equal(
      "guardians" in guarded.withOwners([cy], 1, { keepGuardians }).owners,
      keepGuardians,
    );
});

test("a limited key signs no window that can never run", () => {
  const limits = {
    untilMs: 4e12,
    periodMs: 60_000,
    allowances: [],
    payees: "any" as const,
    methods: [],
  };
  const bot = Account.limited(pair.allowing(user, limits).owners, user);
  const call = { ...payment, signers: [bot] as const, validForMs: 3_600_000 };
  assert.throws(() => transfer.call(net.network, call), /can never run/);
});

test("a key that is kept elsewhere pays and sponsors a file, with every check", async () => {
  const outside = {
    publicKey: sponsor.publicKey,
    sign: (it: Uint8Array) => Promise.resolve(sponsor.sign(it)),
  };
  const own = Deployment.parse(
    transfer.call(net.network, { ...payment, signers: [sponsor.publicKey] }).toText(),
  );
  await assert.rejects(own.fundedWith(outside), /written elsewhere/);
  assert.ok((await transfer.checked(own).fundedWith(outside)).isAuthorized(net.network));
  assert.throws(
    () => transfer.checked(own).fundedBy(outside as unknown as SigningKey),
    /fundedWith/,
  );
  const dear = transfer.call(net.network, { ...payment, purses: { payer }, ceiling: 20_000n });
  await assert.rejects(dear.sponsoredWith(outside), /ceiling/);
  assert.ok((await dear.sponsoredWith(outside, 20_000n)).isAuthorized(net.network));
});

test("a payment that is built again pays once, whichever keys sign it", async () => {
  const first = Account.first(SigningKey.development(33));
  const firm = first.withOwners([cy, di], 1);
  await net.reach((await net.submit(replaceOwners(net.network, first, firm))).height);
  const window = { fromMs: Date.now() - 10_000, untilMs: Date.now() + 500_000 };
  const pay = async (key: SigningKey, nonce: bigint, client = net.client) => {
    const signers = [new Account(firm.owners, [key])] as const;
    const fate = await client.submit(
      transfer.call(net.network, { ...payment, signers, window, nonce }),
    );
    assert.ok(fate.kind === "final" && fate.receipt.status === "executed");
    return fate.receipt;
  };
  const nonces = Array.from({ length: 20 }, (_, i) => BigInt(i));
  const paid = await Promise.all(nonces.map((it) => pay(cy, it)));
  assert.equal(new Set(paid.map(({ id }) => id)).size, nonces.length);
  await net.reach(Math.max(...paid.map(({ height }) => height)));
  for (const client of [net.client, new Client(net.network)]) {
    const again = await Promise.all(nonces.map((it) => pay(di, it, client)));
    assert.deepEqual(
      again.map(({ id }) => id),
      paid.map(({ id }) => id),
    );
  }
});

test("a payment and a change of keys are co-signed without waiving the checks", async () => {
  const [key, next] = [SigningKey.development(190), SigningKey.development(191)];
  const first = Account.first(key);
  const order = {
    signers: [key.publicKey],
    to: Purse.of(next),
    amount: 1n,
    reference: "A",
  } as const;
  const pay = Deployment.parse(referenced(net.network, order).toText());
  const change = Deployment.parse(
    replaceOwners(net.network, first, first.withOwners([formatPublicKey(next.publicKey)])).toText(),
  );

  assert.throws(() => changeProgram().checked(pay), /another program/);
  await net.submit(paymentProgram().checked(pay).fundedBy(key));
  await net.submit(changeProgram().checked(change).fundedBy(next, [first]));
});

test("a saved one is not called expired once its twin has paid", async () => {
  const first = Account.first(SigningKey.development(188));
  const [one, other] = [SigningKey.development(189), cy];
  const firm = first.withOwners([one, other], 1);
  await net.reach((await net.submit(replaceOwners(net.network, first, firm))).height);
  const window = { fromMs: Date.now() - 10_000, untilMs: Date.now() + 6_000 };
  const build = (key: SigningKey, nonce: bigint) =>
    transfer.call(net.network, {
      ...payment,
      signers: [new Account(firm.owners, [key])],
      window,
      nonce,
    });
  const paid = await net.submit(build(one, 1n));
  const [saved, alone] = [build(other, 1n).toText(), build(other, 2n).toText()];
  await until(
    "the window has closed",
    async () => (await net.client.balance(first.address)).timeMs > window.untilMs,
  );

  const client = new Client(net.network);
  const fate = await client.submit(Deployment.parse(saved));
  assert.equal(fate.kind === "final" && fate.receipt.id, paid.id);
  const printed = await net.run("submit", net.write("twin.json", saved), "--json");
  assert.equal((JSON.parse(printed) as { id: string }).id, paid.id);
  const lone = await client.submit(Deployment.parse(alone));
  const isRefused = lone.kind === "final" && lone.receipt.status === "refused";
  assert.ok(isRefused || lone.kind === "expired", "one with no twin has done nothing");
});

test("so does one that the account's first key builds again", async () => {
  const key = SigningKey.development(187);
  const first = Account.first(key);
  const firm = first.withOwners([key, cy], 1);
  await net.reach((await net.submit(replaceOwners(net.network, first, firm))).height);
  const window = { fromMs: Date.now() - 10_000, untilMs: Date.now() + 500_000 };
  const build = (signer: Account | SigningKey) =>
    transfer.call(net.network, { ...payment, signers: [signer], window, nonce: 1n });
  const paid = await net.submit(build(new Account(firm.owners, [cy])));
  await net.reach(paid.height);
  assert.equal((await net.submit(build(key))).id, paid.id);
});
