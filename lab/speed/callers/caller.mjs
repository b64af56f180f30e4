// Updates through the TypeScript client. lab/speed/interfaces says what it prints.
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { Fencepost } from "../../../clients/typescript/dist/index.js";

const KEYS = 16;
const first = JSON.parse(readFileSync(process.env.PART, "utf8"));
const fencepost = connect(process.env.NODES, process.env.FENCEPOST_TLS);

function connect(nodes, certificates) {
  if (!certificates) {
    return Fencepost.connect(nodes);
  }
  const [ca, cert, key] = ["ca", "certificate", "key"].map((name) =>
    readFileSync(`${certificates}/${name}.pem`),
  );
  const client = new URL("../../../clients/typescript/package.json", import.meta.url);
  const { Agent } = createRequire(client)("undici");
  const dispatcher = new Agent({ connect: { ca, cert, key } });
  return Fencepost.connect(nodes.replaceAll(/[^,]+/g, "https://$&"), { dispatcher });
}

for (const _ of ["warm-up", "timing"]) {
  const waits = [];
  const until = performance.now() + 1000 * Number(process.argv[2]);
  for (let began; (began = performance.now()) < until; ) {
    await fencepost.update(`${process.env.KEYS}-${waits.length % KEYS}`, (record) => {
      const part = record.part("records") ?? first;
      return { records: { ...part, count: part.count + 1 } };
    });
    waits.push(Math.round(1000 * (performance.now() - began)));
  }
  console.log(JSON.stringify(waits));
}
process.stdin.resume();
