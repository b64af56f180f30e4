// CLIENT ENDPOINTS RECORD. One application server on the TypeScript client. It records its calls as JavaLoad does, until its input ends.
import { appendFileSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";

const [client, endpoints, folder] = process.argv.slice(2);
const { Fencepost, RefusedError, UnknownOutcomeError } = await import(client);
const keys = JSON.parse(readFileSync(`${folder}/keys.json`));
const fencepost = Fencepost.connect(endpoints, { leaseMs: 500 });
const open = new Set();
const THROWN = new Error("thrown by the function");
let running = true;
let calls = 0;

const clock = () => Number(process.hrtime.bigint()) / 1e9;
const any = (list) => list[Math.floor(Math.random() * list.length)];
const log = (line) => appendFileSync(`${folder}/client-typescript.jsonl`, JSON.stringify(line) + "\n");
const padOf = (id) => keys.pads[crc32(id) % keys.pads.length];
const targets = () => [...new Set(["ledger", any(keys.databases), any(keys.databases)])].sort();

function fingerprint(parts) {
  const line = (name) => `${name}=${parts[name].id},${parts[name].n},${crc32(parts[name].pad ?? "")};`;
  return crc32(Object.keys(parts).sort().map(line).join(""));
}

const view = (record) => ({ v: record.version, f: fingerprint(record.parts()) });

/** Values are compared byte for byte, so its pad must be one that JavaScript spells as the others do. */
function writeId(id) {
  return JSON.stringify(JSON.parse(padOf(id))) === padOf(id) ? id : writeId(id + "x");
}

/** One call in ten has little time, or is aborted. */
async function recorded(kind, key, work) {
  const lot = Math.random();
  const timeoutMs = lot < 0.05 ? 2 + Math.floor(Math.random() * 100) : 6000;
  const signal = lot > 0.95 ? AbortSignal.timeout(Math.floor(Math.random() * 40)) : undefined;
  const call = { k: kind, e: key, c: "typescript", timeout: timeoutMs / 1000, interrupted: !!signal, t0: clock() };
  open.add(call);
  try {
    await work(call, { timeoutMs, signal });
  } catch (error) {
    if (error === THROWN) call.out = "threw";
    else if (error instanceof RefusedError) Object.assign(call, { out: "refused", code: error.code });
    else if (error instanceof UnknownOutcomeError) call.out = "unknown";
    else Object.assign(call, { out: "crashed", code: String(error) });
  }
  log({ ...call, t1: clock() });
  open.delete(call);
}

function update(key, kind) {
  return recorded("update", key, async (call, options) => {
    let [runs, inside] = [0, 0];
    call.call = `typescript-${++calls}`;
    const decide = async (record) => {
      call.overlapped ||= ++inside > 1;
      Object.assign(call, view(record));
      const change = {};
      if (kind === "write") {
        const id = (call.id = writeId(`${call.call}.${++runs}`));
        const put = {};
        for (const name of targets()) {
          put[name] = name !== "ledger" && Math.random() < 0.07 ? null : (record.part(name)?.n ?? 0) + 1;
          change[name] = put[name] && { id, n: put[name], pad: JSON.parse(padOf(id)) };
        }
        log({ k: "write", id, call: call.call, e: key, t: clock(), base: record.version, put });
      }
      await sleep(Math.random() < 0.005 ? 700 : Math.random() * 5);
      inside--;
      if (kind === "throw") throw THROWN;
      return change;
    };
    const { version, changed } = await fencepost.update(key, decide, options);
    Object.assign(call, { out: changed ? "saved" : "none", version });
  });
}

function patch(key) {
  return recorded("patch", key, async (call, options) => {
    const [id, names] = [(call.id = `typescript-${++calls}`), targets()];
    const steps = [{ op: "add", path: "/id", value: id }, { op: "increment", path: "/n", value: 1 }];
    log({ k: "write", id, e: key, t: clock(), patch: names });
    const keyless = Math.random() < 0.3 && { idempotencyKey: false };
    const saved = await fencepost.patch(key, Object.fromEntries(names.map((name) => [name, steps])), { ...options, ...keyless });
    Object.assign(call, { out: "saved", version: saved.version, changed: fingerprint(saved.parts) });
  });
}

const get = (key) => recorded("get", key, async (call, options) => Object.assign(call, view(await fencepost.get(key, options)), { out: "seen" }));

async function loop() {
  while (running) {
    const key = Math.random() < 0.5 ? any([...keys.hot, ...keys.race]) : `warm/${Math.floor(2000 ** Math.random())}`;
    await any([get, patch, patch, ...["write", "write", "write", "none", "throw"].map((kind) => (key) => update(key, kind))])(key);
    await sleep(Math.random() * 300);
  }
}

process.stdin.resume().on("end", async () => {
  running = false;
  for (let i = 0; i < 400 && open.size > 0; i++) await sleep(100);
  open.forEach((call) => log({ ...call, out: "hung", t1: clock() }));
  process.exit(0);
});
Array.from({ length: 24 }, loop);
