// What the nodes remember: charts of the last hours, and the log of events.

import { drawChart } from "./chart.js";
import { $, clock, count, element, plural, rate, seconds } from "./format.js";
import { slowerP99 } from "./history.js";
import { Table } from "./table.js";

const tones = { info: "", warn: "warn", error: "bad" };
const titled = (e, title) => Object.assign(e, { title });

const events = new Table($("#events .rows"), [
  { title: "Time", width: "76px", number: true, by: (e) => e.time, show: (e) => clock(e.time) },
  { title: "Level", width: "64px", by: (e) => e.level, show: (e) => element("span", `pill ${tones[e.level] ?? ""}`, e.level) },
  { title: "Seen by", width: "140px", by: (e) => e.nodes[0], show: (e) => (e.nodes.length > 1 ? titled(element("span", "", plural(e.nodes.length, "node")), e.nodes.join("\n")) : e.nodes[0]) },
  { title: "Event", by: (e) => e.message, show: (e) => titled(element("span", "", e.message, element("span", "faint", ` ${e.detail}`)), e.detail) },
], 0);

export function renderEarlier(view) {
  events.show(view.events);
  const cards = document.querySelectorAll(".earlier");
  cards.forEach((card) => (card.hidden = view.samples.length < 2));
  if (view.samples.length < 2) return;

  const frames = view.samples.map((s) => ({ ...s, from: s.time - view.period }));
  const history = { frames, window: () => [frames[0].time, frames.at(-1).time] };
  const most = (of) => Math.max(0, ...frames.map(of).filter(Number.isFinite));
  // The headline is the worst there was, and the legend says when.
  const chart = (card, format, of, series, floor) => {
    const worst = frames.findLast((f) => of(f) === most(of));
    $(`${card} .since`).textContent = clock(frames[0].time);
    drawChart($(card), history, { format, floor, headline: () => most(of), series: [
      ...series.map((s) => ({ ...s, text: format(most(s.of)) })),
      { name: "at", text: worst && most(of) > 0 ? clock(worst.time) : "–" },
    ] });
  };
  chart("#earlier-throughput", rate, (f) => f.reads + f.writes + f.transactions, [
    { name: "transactions", color: "third", of: (f) => f.transactions },
    { name: "writes", color: "first", of: (f) => f.writes },
    { name: "reads", color: "second", of: (f) => f.reads },
    { name: "errors", color: "bad", of: (f) => f.errors },
  ]);
  chart("#earlier-latency", seconds, slowerP99, [
    { name: "transaction p99", color: "third", of: (f) => f.transactionP99 },
    { name: "write p99", color: "first", of: (f) => f.writeP99 },
    { name: "read p99", color: "second", of: (f) => f.readP99 },
  ], 1e-4);
  chart("#earlier-health", count, (f) => f.unavailable, [{ color: "bad", of: (f) => f.unavailable }]);
}
