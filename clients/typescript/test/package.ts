import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, it } from "node:test";
import { chargesOf, cluster, PACKAGE, run, scratch } from "./support/cluster.js";

describe("the package", () => {
  it("runs the README's examples in a fresh project, with strict types", async () => {
    const cwd = join(scratch, "fresh");
    mkdirSync(cwd);
    const readme = readFileSync(join(PACKAGE, "README.md"), "utf8");
    const blocks = (language: string) =>
      [...readme.matchAll(new RegExp("^```" + language + "\n(.*?)^```", "gms"))]
        .map(([, text]) => text)
        .join("");
    writeFileSync(join(cwd, "package.json"), '{"type": "module", "private": true}');
    writeFileSync(
      join(cwd, "main.ts"),
      blocks("ts").replace(/"127\.0\.0\.1:7400[^"]*"/, `"${cluster.urls}"`),
    );

    const { stdout: archive } = await run("npm", ["pack", "--silent", PACKAGE], { cwd });
    await run("npm", ["install", "--offline", "--no-audit", `./${archive.trim()}`], { cwd });
    const tsc = join(PACKAGE, "node_modules/.bin/tsc");
    await run(tsc, ["--strict", "--module", "nodenext", "--target", "es2022", "main.ts"], {
      cwd,
    }).catch(({ stdout }) => assert.fail(stdout));

    assert.equal(
      (await run(process.execPath, ["main.js"], { cwd, env: {} })).stdout,
      blocks("text"),
    );

    // As an application would that had learned of no outcome.
    await run(process.execPath, ["main.js"], { cwd, env: {} });
    assert.equal((await chargesOf("patient/ivo")).length, 3);
  });

  it("has a lock file that works with any registry", () => {
    assert.doesNotMatch(readFileSync(join(PACKAGE, "package-lock.json"), "utf8"), /"resolved"/);
  });
});
