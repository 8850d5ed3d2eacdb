// The page asks the node for a survey at the interval that the node names, and
// only while someone can see it.

import { drawChart } from "./chart.js";
import { renderEarlier } from "./earlier.js";
import { $, ago, bytes, count, element, lastWhere, plural, rate, rawKey, seconds } from "./format.js";
import { History, slowerP99 } from "./history.js";
import { KeyMap } from "./map.js";
import { Table } from "./table.js";

const past = new History();
const map = new KeyMap(past, pick);
let paused = false;
let earlier = null; // what the nodes remember
let recalledAt = -Infinity;
// A key is picked, not a range, so that the choice survives splits and merges.
let pickedKey = new URLSearchParams(location.hash.slice(1)).get("key");

const tones = { live: "good", silent: "bad", unusable: "bad", dead: "bad", gone: "bad", "no answer": "bad", unavailable: "bad" };
const tone = (state) => tones[state.toLowerCase()] ?? "warn";
const pill = (state) => element("span", `pill ${tone(state)}`, state.toLowerCase());
const keyText = (label) => element("span", "key", label || "(start)");

const flagged = (wrong, text) => element("span", wrong && "flagged", text);

function diskSpace({ diskBytes, freeBytes = 0 }) {
  return diskBytes ? flagged(freeBytes < diskBytes / 10, `${bytes(freeBytes)}, ${Math.round((100 * freeBytes) / diskBytes)}%`) : "–";
}

function clockOffset({ clockOffset: offset, activity }) {
  const size = Math.abs(offset ?? 0);
  if (!activity) return "–";
  return size < 1e-3 ? "0 ms" : flagged(size > 0.5, `${offset < 0 ? "−" : "+"}${seconds(size)}`);
}

const nodes = new Table($("#nodes .rows"), [
  { title: "Address", by: (n) => n.addr },
  { title: "State", width: "96px", by: (n) => (n.state === "live" ? "~" : n.state), show: (n) => pill(n.state) },
  { title: "Zone", width: "72px", by: (n) => n.zone || "–" },
  { title: "Replicas", width: "66px", number: true, by: (n) => n.replicas, show: (n) => count(n.replicas) },
  { title: "Leaders", width: "62px", number: true, by: (n) => n.leaders, show: (n) => count(n.leaders) },
  { title: "Req/s", width: "58px", number: true, by: (n) => n.rate || 0, show: (n) => rate(n.rate) },
  { title: "Write p99", width: "74px", number: true, by: (n) => n.writeP99 || 0, show: (n) => seconds(n.writeP99) },
  { title: "Txn p99", width: "70px", number: true, by: (n) => n.transactionP99 || 0, show: (n) => seconds(n.transactionP99) },
  { title: "Errors/s", width: "66px", number: true, by: (n) => n.errors || 0, show: (n) => flagged(n.errors >= 1, rate(n.errors)) },
  { title: "Disk free", width: "120px", number: true, by: (n) => n.freeBytes / n.diskBytes || 0, show: diskSpace },
  { title: "Sync", width: "66px", number: true, by: (n) => n.sync ?? 0, show: (n) => seconds(n.sync) },
  { title: "Clock", width: "76px", number: true, by: (n) => Math.abs(n.clockOffset ?? 0), show: clockOffset },
  { title: "Staged", width: "68px", number: true, by: (n) => n.staged, show: (n) => bytes(n.staged) },
], 1);

const ranges = new Table($("#ranges .rows"), [
  { title: "ID", width: "72px", by: (r) => r.id },
  // Ranges that are well come last, in the order of their keys.
  { title: "State", width: "120px", by: (r) => (r.problem === "unavailable" ? 0 : r.problem ? 1 : 2), show: (r) => (r.problem ? pill(r.problem) : "") },
  { title: "Start", by: (r) => rawKey(r.start), show: (r) => keyText(r.start) },
  { title: "Leader", width: "150px", by: (r) => r.leader, show: (r) => r.leader || pill("none") },
  { title: "Size", width: "78px", number: true, by: (r) => r.bytes, show: (r) => bytes(r.bytes) },
  { title: "Load", width: "64px", number: true, by: (r) => r.load, show: (r) => rate(r.load) },
], 1, (r) => pick(r.start));

const hotKeys = new Table($("#hot .rows"), [
  { title: "Key", by: (k) => rawKey(k.key), show: (k) => keyText(k.key) },
  { title: "Req/s", width: "64px", number: true, by: (k) => k.rate, show: (k) => rate(k.rate) },
], 1, (k) => pick(k.key));

function pick(key) {
  pickedKey = key;
  history.replaceState(null, "", `#${new URLSearchParams({ key })}`);
  render();
  ranges.scrollToPicked();
}

function render() {
  const view = past.latest;
  if (!view) return;
  renderHealth(view);
  renderCharts();
  renderNodes(view);
  hotKeys.show(view.hotKeys);
  if (earlier) renderEarlier(earlier);
  if (view.ranges.length === 0) return;
  const worst = view.ranges.find((r) => r.problem === "unavailable") ?? view.ranges.reduce((a, b) => (b.load > a.load ? b : a));
  const key = rawKey(pickedKey ?? worst.start);
  map.picked = lastWhere(past.frames.at(-1).starts, (b) => b.key <= key);
  map.draw();
  ranges.show(view.ranges, view.ranges[map.picked]);
  renderRange(view, map.picked);
}

function renderHealth(view) {
  const present = view.nodes.filter((n) => n.state !== "gone");
  const down = present.filter((n) => tone(n.state) === "bad").length;
  const troubles = [...(view.troubles ?? []), ...view.backups.filter((b) => b.error).map((b) => `The backup to ${b.to} is failing: ${b.error}`)];
  const degraded = down || view.underReplicated || view.findings.length || troubles.length;
  const [level, word] = view.unavailable ? ["bad", "Unavailable"] : degraded ? ["warn", "Degraded"] : ["good", view.closed ?? "Healthy"];
  $("#health").className = `pill ${level}`;
  $("#health").textContent = word;
  const backupAge = Math.min(...view.backups.map((b) => b.age ?? Infinity));
  $("#summary").textContent = [
    `${count(present.length - down)} of ${plural(present.length, "node")} up`,
    view.closed && "closed to applications",
    view.unavailable && `${plural(view.unavailable, "range")} unavailable`,
    view.underReplicated && `${plural(view.underReplicated, "range")} under-replicated`,
    `${bytes(view.ranges.reduce((sum, r) => sum + r.bytes, 0))} of live data`,
    backupAge < Infinity && `backed up ${ago(backupAge)}`,
  ].filter(Boolean).join(" · ");
  const findings = [
    ...troubles,
    ...view.findings.map((f) => `${plural(f.count, "range")} ${f.effect}: ${f.reason}`),
    ...present.filter((n) => n.avoided).map((n) => `${n.addr} is avoided: ${n.avoided}`),
    ...(view.laggingFeeds ?? []),
  ];
  $("#findings").hidden = !findings.length;
  $("#findings").replaceChildren(...findings.slice(0, 6).map((text) => element("li", "", text)));
  $("#via").textContent = `Cluster ${view.cluster}, seen from ${view.via}`;
}

function renderCharts() {
  drawChart($("#throughput"), past, { format: rate, headline: (f) => f.reads + f.writes + f.transactions, series: [
    { name: "transactions", color: "third", of: (f) => f.transactions },
    { name: "of them declined", text: rate(past.frames.at(-1).declined) },
    { name: "writes", color: "first", of: (f) => f.writes },
    { name: "reads", color: "second", of: (f) => f.reads },
    { name: "of them by followers", text: rate(past.frames.at(-1).follower_reads) },
    { name: "errors", color: "bad", of: (f) => f.errors },
  ] });
  drawChart($("#latency"), past, { format: seconds, floor: 1e-4, headline: slowerP99, series: [
    { name: "transaction p99", color: "third", of: (f) => f.transactionP99 },
    { name: "transaction p50", text: seconds(past.frames.at(-1).transactionP50) },
    { name: "write p99", color: "first", of: (f) => f.writeP99 },
    { name: "write p50", text: seconds(past.frames.at(-1).writeP50) },
    { name: "read p99", color: "second", of: (f) => f.readP99 },
  ] });
  drawChart($("#count"), past, { format: count, headline: (f) => f.ids.length, series: [
    { color: "second", of: (f) => f.ids.length },
    { name: "splits seen", text: count(past.totals.splits) },
    { name: "merges seen", text: count(past.totals.merges) },
    { name: "snapshots seen", text: count(past.totals.snapshots_applied) },
  ] });
}

function renderNodes(view) {
  const filter = $("#find-node").value.toLowerCase();
  nodes.show(view.nodes.filter((n) => `${n.addr} ${n.zone} ${n.state}`.toLowerCase().includes(filter)));
  const zones = [...Map.groupBy(view.nodes, (n) => n.zone)].sort(([a], [b]) => a.localeCompare(b));
  $("#zones").hidden = view.nodes.length <= 12; // the table shows them all
  $("#zones").replaceChildren(...zones.flatMap(([zone, members]) => [
    element("span", "faint", zone || "no zone"),
    element("div", "", ...members.map((n) => Object.assign(element("i", tone(n.state)), {
      title: `${n.addr}: ${n.avoided ?? n.state}`,
      onclick: () => {
        $("#find-node").value = n.addr;
        renderNodes(view);
      },
    }))),
  ]));
}

async function renderRange(view, index) {
  const range = view.ranges[index];
  const detail = await get(`api/ranges/${range.id}`).catch(() => null);
  if (!detail || view !== past.latest || index !== map.picked) return; // merged away, or no longer wanted
  const fact = (name, value) => [element("dt", "", name), element("dd", "", value)];
  const replica = (r) => element("div", "replica", element("span", "key", r.addr), pill(r.state), element("span", "faint", [
    r.role,
    r.applied && `applied ${count(r.applied)}`,
    r.waitingFor && `waits for ${r.waitingFor.join(", ")}`,
  ].filter(Boolean).join(" · ")));
  $("#detail").replaceChildren(
    element("div", "heading", element("h2", "", `Range ${range.id}`), range.problem ? pill(range.problem) : element("span", "faint", pickedKey === null ? "the busiest" : "")),
    element("div", "", element("h3", "", "From"), element("p", "key", range.start || "(start)")),
    element("div", "", element("h3", "", "Up to"), element("p", "key", view.ranges[index + 1]?.start ?? "(end)")),
    element("dl", "",
      ...fact("Size", bytes(range.bytes)),
      ...fact("Load", rate(range.load)),
      ...fact("Generation", count(detail.generation))),
    element("div", "", element("h3", "", "Replicas"), ...detail.replicas.map(replica)),
    element("div", "", element("h3", "", "Why it has not merged with its right neighbor"), element("p", "", detail.mergeStatus)));
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(20000) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}

async function refresh() {
  try {
    past.add(await get("api/cluster"));
  } catch (error) {
    $("#error").textContent = `This node cannot describe the cluster: ${error.message}`;
    $("#error").hidden = false;
    $("#health").className = "pill";
    $("#health").textContent = "Unknown";
    return;
  }
  $("#error").hidden = true;
  if (performance.now() - recalledAt >= (earlier?.interval ?? 0)) {
    recalledAt = performance.now();
    get("api/history").then((view) => renderEarlier((earlier = view)), () => {}); // the next survey says what is wrong
  }
  render();
}

$("#pause").onclick = (e) => {
  paused = !paused;
  e.target.textContent = paused ? "Resume" : "Pause";
  e.target.setAttribute("aria-pressed", paused);
};
$("#measure").onchange = (e) => {
  map.measure = e.target.value;
  map.draw();
};
$("#find-key").oninput = (e) => pick(e.target.value);
$("#find-node").oninput = () => past.latest && renderNodes(past.latest);
addEventListener("resize", render);
matchMedia("(prefers-color-scheme: dark)").onchange = render;

for (;;) {
  const watching = !paused && !document.hidden;
  if (watching) await refresh();
  await new Promise((wake) => setTimeout(wake, watching ? past.latest?.interval ?? 1000 : 250));
}
