// One process, because a cluster is slow to start. The suites that harm it come last.
// Static imports would not keep this order, since some of the modules await.
import "./support/contract.js";

const harmless = [
  "json",
  "budget",
  "calls",
  "departments",
  "outcomes",
  "abandoned",
  "frozen",
  "package",
  "overload",
];
for (const suite of [...harmless, "openapi", "node-faults", "outage"]) {
  await import(`./${suite}.js`);
}
