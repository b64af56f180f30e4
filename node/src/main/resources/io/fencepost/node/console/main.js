// Asks for the status again and again, and carries out what the operator asks for.

import * as api from "./api.js";
import { drawCharts, record } from "./charts.js";
import { showBusiest, showNodes, showShards } from "./cluster.js";
import { showDatabases, showEntity, showParked } from "./delivery.js";
import { byId, show } from "./dom.js";
import { showPause, showSilence, showVerdict } from "./verdict.js";
import { clock, visible } from "./words.js";

const INTERVAL_MS = 2000;
const NOTICE_MS = 8000;

/** The latest `status`, and the time `at` which it came. */
let last;

/** The latest versions of each entity that has been looked up. They outlast its card. */
const lookedUp = new Map();

/** Why the latest request for it failed, if it did. */
let failure;
let paused = false;
let lookUps = 0;
let noticeTimer;
let askNow = () => {};

async function watch() {
  for (;;) {
    try {
      if (!paused) await refresh();
    } catch (failed) {
      // A fault of the console's own must not leave "All is well" standing either.
      failure =
        failed instanceof api.CallFailed
          ? failed
          : new api.CallFailed(`The console has failed: ${failed}. Reload it.`, true);
    }
    showState();
    await new Promise((done) => {
      setTimeout(done, INTERVAL_MS);
      askNow = done;
    });
  }
}

async function refresh() {
  const status = await api.status();
  if (paused) return;
  byId("figures").hidden = false;
  showVerdict(status, ...lookedUp.values());
  for (const showCard of [showParked, showDatabases, showBusiest, showNodes, showShards]) showCard(status);
  last = { status, at: Date.now() };
  failure = undefined;
  record(status, last.at);
  drawCharts();
}

function showState() {
  const source = last?.status.nodes.find((node) => node.address === location.host)?.name ?? location.host;
  const isLive = !paused && !failure;
  if (paused) showPause(last);
  else if (failure) showSilence(source, failure, last);
  byId("figures").classList.toggle("stale", !isLive);
  show(
    byId("source"),
    last && [`Cluster ${last.status.cluster_id}`, ` · as ${source} ${isLive ? "sees" : "saw"} it at ${clock(last.at)}`],
  );
}

function notify(text) {
  show(byId("notice"), text);
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => show(byId("notice")), NOTICE_MS);
}

async function lookUp(entity) {
  const mine = ++lookUps;
  showEntity(entity, {});
  if (!byId("entity").contains(document.activeElement)) byId("entity").focus();
  const outcome = await api.versions(entity).then(
    (versions) => ({ versions, at: Date.now() }),
    (failure) => ({ failure }),
  );
  if (outcome.versions) remember(outcome.versions);
  if (mine === lookUps) showEntity(entity, outcome);
}

/** A database that does not answer has not been mended. */
function remember(versions) {
  const earlier = lookedUp.get(versions.entity)?.databases ?? [];
  const databases = versions.databases.map(
    (part) => (part.standing === "unanswered" && earlier.find((it) => it.name === part.name)) || part,
  );
  lookedUp.set(versions.entity, { ...versions, databases });
  if (last && !paused && !failure) showVerdict(last.status, ...lookedUp.values());
}

const ACTIONS = {
  "look-up": ({ dataset }) => lookUp(dataset.entity),

  "close-entity"() {
    lookUps++;
    byId("entity").hidden = true;
    byId("key").focus();
  },

  async retry({ dataset: { database, entity } }) {
    const what = entity === undefined ? "all parked updates" : visible(entity);
    notify(`Offering ${what} to ${database}…`);
    await api.retry(database, entity).then(
      () => notify(`Offered ${what} to ${database} again. What it still refuses is parked again within seconds.`),
      (failed) => notify(`The retry may not have been taken up. ${failed.message}`),
    );
  },

  /** Over plain HTTP there is no `navigator.clipboard`. */
  copy(button) {
    const range = document.createRange();
    range.selectNodeContents(button);
    getSelection().removeAllRanges();
    getSelection().addRange(range);
    notify(
      document.execCommand("copy") ? `Copied: ${button.textContent}` : "The command is selected, ready to be copied.",
    );
  },

  pause(button) {
    paused = !paused;
    show(button, paused ? "Resume" : "Pause");
    if (paused) showState();
    else askNow();
  },
};

function applyTheme() {
  const chosen = byId("theme").value;
  localStorage.setItem("theme", chosen);
  document.documentElement.dataset.theme = chosen;
  drawCharts();
}

document.addEventListener("click", (event) => {
  const button = event.target.closest("[data-action]");
  if (button) ACTIONS[button.dataset.action](button);
});
// A hidden tab's timers may sleep for a minute.
document.addEventListener("visibilitychange", () => askNow());
document.addEventListener("keydown", (event) => {
  if (event.key === "/" && event.target !== byId("key") && !event.ctrlKey && !event.metaKey) {
    event.preventDefault();
    byId("key").focus();
    byId("key").select();
  } else if (event.key === "Escape" && !byId("entity").hidden) {
    ACTIONS["close-entity"]();
  }
});
byId("look-up").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUp(byId("key").value);
});
byId("theme").value = localStorage.getItem("theme") ?? "system";
byId("theme").addEventListener("change", applyTheme);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", applyTheme);
applyTheme();
// Old figures go on ageing while a request hangs.
setInterval(showState, 1000);
watch();
