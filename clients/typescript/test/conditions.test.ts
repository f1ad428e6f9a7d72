import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after, test } from "node:test";
import { type Call, Program, SigningKey } from "../src/index.js";

const folder = mkdtempSync(join(tmpdir(), "conditions-"));
after(() => {
  rmSync(folder, { recursive: true });
});

const HASH = "11".repeat(32);

function built(source: string, ...options: string[]) {
  const [file, out] = [join(folder, "it.rho"), join(folder, "it.json")];
  writeFileSync(file, source);
  execFileSync(resolve("tollgate"), ["build", file, "--out", out, ...options], { cwd: folder });
  const program = Program.parse(readFileSync(out, "utf8"));
  return (call: Omit<Call, "signers">) =>
    program.call({ networkId: HASH, epoch: 0 }, { signers: [SigningKey.development(0)], ...call });
}

function pot(parameters: string, report: string): string {
  return `param ${parameters}
    new go, state in { publish go | state!(draw(payer, 9)) |
      contract go() = { for (@pot <- state) { emit(${report}) | deposit(pot, payer) } } }`;
}

test("arguments that would lock a pot are not signed", () => {
  const call = built(
    pot("rate: Nat, parts: Nat, note: String", "(now() * rate / parts, note, note)"),
  );
  const good = { rate: 1_000n, parts: 4n, note: "貨".repeat(9_000) };
  assert.equal(call({ arguments: good }).awaitedSigners.length, 0);
  assert.throws(() => call({ arguments: { ...good, rate: 10n ** 9n } }), /only for rate from 0/);
  assert.throws(() => call({ arguments: { ...good, parts: 0n } }), /only for parts from 1/);
  assert.throws(() => call({ arguments: { ...good, note: "貨".repeat(11_000) } }), /note of up to/);
  assert.equal(call({ arguments: { ...good, parts: 0n }, allowFaults: true }).arguments[1], 0n);
});

test("a value that no range covers is checked when it is given to the build", () => {
  const source = pot("n: Int", "100 / (n - 7)");
  assert.throws(() => built(source)({ arguments: { n: 9n } }), /no value of n.*--arg/);
  assert.throws(() => built(source, "--arg", "n=7")({ arguments: { n: 7n } }), /divides by 0/);
  const call = built(source, "--arg", "n=9");
  assert.deepEqual(call({ arguments: { n: 9n } }).arguments, [9n]);
  assert.throws(() => call({ arguments: { n: 7n } }), /only for n = 9/);
});

test("an upgrade does not call its first version for a stranger under another name", () => {
  const version = (body: string) => `new save, pay in { publish save | publish pay |
    upgradable<40> contract save(@n: Int) = { Nil } | contract pay() = { ${body} } }`;
  writeFileSync(join(folder, "first.rho"), version("emit(caller())"));
  writeFileSync(join(folder, "other.rho"), version("emit(deployer())"));
  const call = built(`import save from "first.rho"
    import pay from "other.rho"
    upgrade contract save(@n) = { pay!() }`);
  const save = { publisher: HASH, label: "save", pin: HASH };
  const pay = { ...save, label: "pay" };
  assert.throws(() => call({ imports: { save, pay } }), /one deployment's/);
  const apart = { save, pay: { ...pay, pin: "22".repeat(32) } };
  assert.equal(call({ imports: apart }).intent.imports.length, 2);
});

test("a file from before the checks is signed only once it is built again", () => {
  const [old, out] = [
    "tools/cli/src/test/resources/customer-of-0.3.0.json",
    join(folder, "new.json"),
  ];
  const rebuild = (file: string) =>
    execFileSync(resolve("tollgate"), ["build", resolve(file), "--out", out], { cwd: folder });
  const call = (file: string, allowFaults = false) =>
    Program.parse(readFileSync(file, "utf8")).call(
      { networkId: HASH, epoch: 0 },
      {
        signers: [SigningKey.development(0)],
        imports: { open: { publisher: HASH, label: "kiosk", pin: HASH } },
        allowFaults,
      },
    );
  assert.throws(() => call(old), /built before 0.8.0/);
  rebuild(old);
  assert.throws(() => call(out), /--import and --dir/);
  assert.equal(call(out, true).intent.program, call(old, true).intent.program);

  // The safety of this one does not depend on its import.
  const sound = join(folder, "sound.json");
  writeFileSync(
    join(folder, "gong.rho"),
    'new o in { publish o as "kiosk" | contract o() = { Nil } }',
  );
  built(
    'import open = "kiosk" from "gong.rho"\nnew r in { open!() | r!() at 0 | for (<- r) { emit(1) } }',
  );
  const file = JSON.parse(readFileSync(join(folder, "it.json"), "utf8")) as object;
  writeFileSync(sound, JSON.stringify({ ...file, checks: undefined }));
  assert.throws(() => call(sound), /built before 0.8.0/);
  rebuild(sound);
  assert.equal(call(out).intent.program, call(sound, true).intent.program);
});

test("so is a service, whose flaws an earlier release let through", () => {
  const [old, out] = [
    resolve("tools/cli/src/test/resources/service-teller-of-0.6.0.json"),
    join(folder, "teller.json"),
  ];
  const bank = { publisher: HASH, label: "bank", pin: HASH };
  const call = (file: string) => () =>
    Program.parse(readFileSync(file, "utf8")).call(
      { networkId: HASH, epoch: 0 },
      { signers: [SigningKey.development(0)], imports: { save: bank, pay: bank } },
    );
  assert.throws(call(old), /built before 0.8.0/);
  execFileSync(resolve("tollgate"), ["build", old, "--out", out], { cwd: folder });
  assert.throws(call(out), /stack-misuse/);
});
