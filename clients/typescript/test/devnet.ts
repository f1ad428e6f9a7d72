import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import {
  type Call,
  Client,
  type Deployment,
  type Network,
  parseNetwork,
  Program,
} from "../src/index.js";
import { heightOnceReady, until } from "./waiting.js";

/** Four real validators in a temporary folder, and the command line to go with them. */
export class Devnet {
  readonly network: Network;
  readonly client: Client;
  /** Those of the validators that have not left. */
  #apis: readonly string[];

  private constructor(readonly folder: string) {
    this.network = parseNetwork(this.read("net/network.json"));
    this.client = new Client(this.network, { patienceMs: 60_000 });
    this.#apis = this.network.validators.map(({ api }) => api);
  }

  static async start(): Promise<Devnet> {
    const folder = mkdtempSync(join(tmpdir(), "tollgate-"));
    try {
      await tollgate(folder, "devnet", "up", "--dir", "net", "--regions", "four");
    } catch (error) {
      await tollgate(folder, "devnet", "down", "--dir", "net");
      throw error;
    }
    return new Devnet(folder);
  }

  async stop(): Promise<void> {
    await this.run("devnet", "down", "--dir", "net");
    rmSync(this.folder, { recursive: true });
  }

  /** Runs the command line in the folder, and returns what it printed. */
  run(...words: string[]): Promise<string> {
    return tollgate(this.folder, ...words);
  }

  /** Hands over to the others, and returns once all know it and the others have gone on. */
  async remove(validator: number): Promise<void> {
    await this.#committee("propose", "--remove", String(validator), "--out", "change.json");
    const keys = [0, 1, 2].flatMap((index) => ["--key", `net/validator-${index}/validator.key`]);
    await this.#committee("approve", "change.json", ...keys);
    await this.#committee("submit", "change.json");
    await Promise.all(
      this.#apis.map((api) => until(`${api} has a handover`, () => hasHandover(api))),
    );
    this.#apis = this.#apis.toSpliced(validator, 1);
    const heights = await Promise.all(this.#apis.map((api) => heightOnceReady(api)));
    await this.reach(Math.max(...heights) + 1);
  }

  /** These commands give up if all validators are silent for 5 s, and are safe to repeat. */
  async #committee(...words: string[]): Promise<void> {
    await until("a validator answers", () =>
      this.run("committee", ...words).catch((thrown: unknown) => {
        if (!String(thrown).includes("no validator answers")) throw thrown;
        return false;
      }),
    );
  }

  /** Returns once every validator has a height. A receipt shows only that its sender has it. */
  async reach(height: number): Promise<void> {
    await Promise.all(this.#apis.map((api) => heightOnceReady(api, height)));
  }

  read(file: string): string {
    return readFileSync(join(this.folder, file), "utf8");
  }

  write(file: string, text: string): string {
    writeFileSync(join(this.folder, file), text);
    return join(this.folder, file);
  }

  /** Builds a source file into `NAME.json`. */
  async build(name: string, source = resolve(`examples/${name}.rho`)): Promise<Program> {
    await this.run("build", source, "--out", `${name}.json`);
    return Program.parse(this.read(`${name}.json`));
  }

  deploy(program: Program, call: Call) {
    return this.submit(program.call(this.network, call));
  }

  /** The final receipt, once every validator has it. So a test may ask any of them next. */
  async submit(deployment: Deployment) {
    const fate = await this.client.submit(deployment);
    assert.ok(fate.kind === "final", "problem" in fate ? fate.problem : fate.kind);
    await this.reach(fate.receipt.height);
    return fate.receipt;
  }
}

function hasHandover(api: string): Promise<boolean> {
  const headers = { accept: "application/octet-stream" };
  return fetch(`${api}/v1/handovers?afterEpoch=0`, { headers })
    .then(async (list) => list.ok && (await list.arrayBuffer()).byteLength > 1)
    .catch(() => false);
}

async function tollgate(cwd: string, ...words: string[]): Promise<string> {
  const env = { ...process.env, TOLLGATE_NETWORK: "net" };
  return (await promisify(execFile)(resolve("tollgate"), words, { cwd, env })).stdout;
}
