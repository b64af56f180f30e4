import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { until } from "./wait.js";

export const PACKAGE = fileURLToPath(new URL("../../..", import.meta.url));
export const ROOT = join(PACKAGE, "../..");
export const BACKLOG_BUDGET_BYTES = 4 << 20;
export const scratch = mkdtempSync(join(tmpdir(), "fencepost-typescript-"));
export const run = promisify(execFile);

const directory = join(scratch, "cluster");
const { FENCEPOST_CLASS_PATH: classPath, FENCEPOST_TEST_PORT: port = "0", JAVA_HOME } = process.env;

/** These JVMs live for a minute or two, which is too short for what makes a node fast to pay. */
const LIGHT =
  "-Xms96m -Xmx512m -XX:TieredStopAtLevel=1 -XX:-UseG1GC -XX:+UseSerialGC -XX:-UseTransparentHugePages";
const env = { ...process.env, _JAVA_OPTIONS: LIGHT };

function command(args: string[]): [string, string[]] {
  const java = JAVA_HOME ? join(JAVA_HOME, "bin/java") : "java";
  return classPath
    ? [java, ["-cp", classPath, "io.fencepost.cli.Main", ...args]]
    : [join(ROOT, "fencepost"), args];
}

/** Runs a command of `fencepost`, and gives what it printed. */
export async function cli(...args: string[]): Promise<string> {
  return (await run(...command(args), { env, maxBuffer: 1 << 30 })).stdout;
}

/** The values of the events that the stand-in for billing has applied for that entity. */
export async function chargesOf(key: string): Promise<unknown[]> {
  const history = await cli("store", "history", "--address", cluster.addressOf("billing"));
  return history
    .split("\n")
    .filter((line) => line.includes(`"entity":"${key}"`))
    .flatMap((line): { value: unknown }[] => JSON.parse(line).events ?? [])
    .map(({ value }) => value);
}

interface Listing {
  nodes: { name: string; pid: number; url: string }[];
  databases: { name: string; pid: number; address: string }[];
}

function listing(): Listing {
  return JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));
}

/** The id of a process that has ended may be another's by now. */
function signalIfOurs(pid: number, signal: NodeJS.Signals): void {
  if (isOurs(pid)) {
    process.kill(pid, signal);
  }
}

function isOurs(pid: number): boolean {
  try {
    return readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(scratch);
  } catch {
    return false;
  }
}

async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

let loner: number | undefined;

/** A real node that belongs to no cluster, and so refuses everything with `NO_QUORUM`. */
async function startLoner(): Promise<string> {
  // Both are held at once, or they could be the same.
  const ports = await Promise.all([freePort(), freePort()]);
  const [address, replication] = ports.map((p) => `127.0.0.1:${p}`);
  const file = join(scratch, "loner.json");
  const config = { name: "loner", data: "loner", address, replication_address: replication };
  writeFileSync(file, JSON.stringify({ ...config, peers: [] }));
  const child = spawn(...command(["node", "--config", file]), {
    env,
    stdio: "ignore",
  });
  child.unref();
  loner = child.pid;
  await until("the lone node listens", async () => (await fetch(`http://${address}/healthz`)).ok);
  return `http://${address}`;
}

function ranOutOfMemory(): boolean {
  const logs = join(directory, "logs");
  return (
    existsSync(logs) &&
    readdirSync(logs).some((log) =>
      readFileSync(join(logs, log), "latin1").includes(".OutOfMemoryError"),
    )
  );
}

process.on("exit", (code) => {
  const pids = loner ? [loner] : [];
  try {
    const { nodes, databases } = listing();
    pids.push(...[...nodes, ...databases].map(({ pid }) => pid));
  } catch {
    // The cluster never began.
  }
  pids.forEach((pid) => signalIfOurs(pid, "SIGKILL"));
  if (code === 0 && ranOutOfMemory()) {
    console.error(`A process ran out of memory. See ${directory}/logs.`);
    process.exitCode = 1;
  } else if (code === 0) {
    rmSync(scratch, { recursive: true, force: true, maxRetries: 10 });
  } else {
    console.error(`The cluster's logs are in ${directory}/logs.`);
  }
});
for (const signal of ["SIGINT", "SIGTERM"]) {
  process.on(signal, () => process.exit(1));
}

// Builds first, if need be, and with Maven's usual memory.
if (!classPath) {
  await run(...command(["--version"]));
}
const [lonerUrl] = await Promise.all([
  startLoner(),
  cli(
    ...["cluster", "up", "--dir", directory, "--port", port, "--databases", "billing,pharmacy"],
    ...["--set", `backlog_budget_bytes=${BACKLOG_BUDGET_BYTES}`],
  ),
]);

/** Three nodes and two stand-in databases, started as any user would. */
export const cluster = {
  directory,
  lonerUrl,
  nodes: listing().nodes.map(({ name, url }) => ({ name, url })),
  urls: listing().nodes.map(({ url }) => url) as [string, string, string],

  addressOf(database: string): string {
    return listing().databases.find(({ name }) => name === database)!.address;
  },

  signal(name: string, signal: NodeJS.Signals): void {
    signalIfOurs(pidOf(name), signal);
  },

  async kill(name: string): Promise<void> {
    const pid = pidOf(name);
    signalIfOurs(pid, "SIGKILL");
    await until(`${name} has ended`, () => !isOurs(pid));
  },

  async start(name: string): Promise<void> {
    await cli("cluster", "start", "--dir", directory, name);
  },

  /** Until then, a further fault could leave no majority. */
  async healthy(): Promise<void> {
    for (const url of this.urls) {
      await until(
        `${url} sees every node up`,
        async () => {
          const status = (await (await fetch(`${url}/v1/status`)).json()) as Status;
          const allUp = status.complete && status.nodes.every(({ state }) => state === "up");
          return allUp && (await fetch(`${url}/readyz?shards=all`)).ok;
        },
        200,
      );
    }
  },
};

export interface Status {
  complete: boolean;
  nodes: { state: string }[];
  busiest: { entity: string }[];
  databases: { name: string; pending: number; parked: number }[];
}

function pidOf(name: string): number {
  const { nodes, databases } = listing();
  return [...nodes, ...databases].find((process) => process.name === name)!.pid;
}
