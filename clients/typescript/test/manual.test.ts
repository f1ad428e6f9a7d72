// The programs in docs/clients.md, compiled and run as that page says.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, symlinkSync } from "node:fs";
import { resolve } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { Devnet } from "./devnet.js";

const net = await Devnet.start();
after(() => net.stop());
const pages = ["services", "clients"].map((it) => readFileSync(`docs/${it}.md`, "utf8")).join("");
for (const [, name = "", source = ""] of pages.matchAll(/^```\w+\n\/\/ (\S+)\n(.*?)^```/gms))
  net.write(name, source);
net.write("package.json", '{ "type": "module" }');
symlinkSync(resolve("node_modules"), resolve(net.folder, "node_modules"));

async function compileAndRun(program: string): Promise<string> {
  const node = (...words: string[]) =>
    promisify(execFile)(process.execPath, words, { cwd: net.folder });
  const [, options = ""] = /^npx tsc (.*) buy\.ts/m.exec(pages) ?? [];
  await node("node_modules/typescript/bin/tsc", ...options.split(" "), `${program}.ts`);
  return (await node(`${program}.js`)).stdout;
}

async function deployAndBind(service: string, ...options: string[]): Promise<void> {
  const receipt = await net.run("deploy", `${service}.rho`, ...options, "--json");
  await net.reach((JSON.parse(receipt) as { height: number }).height);
  net.write(`${service}.ts`, await net.run("bindings", `${service}.rho`, "--typescript"));
}

test("books.ts finds its dollars in the feed", async () => {
  await deployAndBind("bank");
  assert.equal(await compileAndRun("books"), "mint 90n\npayment -90n\npayment 90n\n");
});

test("buy.ts buys, reads, is sponsored and follows", async () => {
  await deployAndBind("shop", "--arg", "price=30");
  assert.match(await compileAndRun("buy"), /^ticket 1 is held by tg1.*\nexecuted with 2\. /);
});

test("pay.ts sends a built program", async () => {
  await net.build("transfer");
  assert.equal(await compileAndRun("pay"), "executed\n");
});
