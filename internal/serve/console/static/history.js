// History remembers the surveys that this page has seen, as frames.

import { rawKey } from "./format.js";

const maxFrames = 300;
const minFrames = 15;
const counters = ["reads", "follower_reads", "writes", "splits", "merges", "snapshots_applied", "errors", "declined"];

// slowerP99 is that of a frame's transactions or of its writes, of which it may have none.
export const slowerP99 = (f) => Math.max(f.transactionP99 || 0, f.writeP99 || 0) || NaN;

export class History {
  frames = [];
  latest = null;
  // Every key that started a range in some frame, in order. The map gives each
  // the same height, so a merged range is seen to cover the two that it was.
  axis = [];
  totals = Object.fromEntries(counters.map((name) => [name, 0]));

  #boundaries = new Map(); // by label
  #snapshots = new Map(); // by range, then by store

  add(view) {
    const before = this.frames.at(-1);
    if (view.time === before?.time) return;
    if (view.time < before?.time) this.frames = []; // the node's clock was set back
    // After a gap, nothing is known of when the changes happened.
    const previous = view.time - this.frames.at(-1)?.time < 3 * view.interval + 5000 ? before : null;
    const frame = {
      time: view.time,
      from: previous?.time ?? view.time - view.interval,
      starts: view.ranges.map((r) => this.#boundary(r.start, view.time)),
      ids: Float64Array.from(view.ranges, (r) => r.id),
      load: Float32Array.from(view.ranges, (r) => r.load),
      bytes: Float32Array.from(view.ranges, (r) => r.bytes),
      unavailable: Uint8Array.from(view.ranges, (r) => r.problem === "unavailable"),
      ...this.#activity(view, previous),
    };
    frame.marks = this.#marks(view, frame, previous);
    this.frames.push(frame);
    if (this.frames.length > maxFrames) this.frames.shift();
    this.latest = view;
    this.#rank();
  }

  // window is the times that the charts and the map span.
  window() {
    const end = this.latest.time;
    const start = Math.min(this.frames[0].from, end - minFrames * this.latest.interval);
    return [Math.max(start, end - maxFrames * this.latest.interval), end];
  }

  #boundary(label, time) {
    if (!this.#boundaries.has(label)) this.#boundaries.set(label, { label, key: rawKey(label) });
    const boundary = this.#boundaries.get(label);
    boundary.seen = time;
    return boundary;
  }

  #rank() {
    for (const [label, b] of this.#boundaries) {
      if (b.seen < this.frames[0].time) this.#boundaries.delete(label);
    }
    this.axis = [...this.#boundaries.values()].sort((a, b) => (a.key < b.key ? -1 : 1));
    this.axis.forEach((b, rank) => (b.rank = rank));
  }

  // A boundary that appears is a split, and one that goes is a merge.
  #marks(view, frame, previous) {
    const marks = [];
    const snapshots = new Map();
    view.ranges.forEach((r, i) => {
      const known = this.#snapshots.get(r.id);
      const fresh = Object.entries(r.snapshots ?? {}).some(([store, n]) => known?.[store] !== n);
      if (fresh) marks.push({ kind: "snapshot", at: frame.starts[i], until: frame.starts[i + 1] });
      snapshots.set(r.id, fresh ? { ...known, ...r.snapshots } : known);
    });
    this.#snapshots = snapshots;
    if (!previous) return [];
    const had = new Set(previous.starts);
    for (const at of frame.starts) {
      if (!had.delete(at)) marks.push({ kind: "split", at });
    }
    for (const at of had) {
      at.seen = frame.time;
      marks.push({ kind: "merge", at });
    }
    return marks;
  }

  // Rates come from each node's own counters, leaving out one that has restarted.
  #activity(view, previous) {
    if (!previous) return {};
    const elapsed = (view.time - previous.time) / 1000;
    const earlier = new Map(this.latest.nodes.map((n) => [n.id, n.activity]));
    const rates = Object.fromEntries(counters.map((name) => [name, 0]));
    const [reads, writes, transactions] = [new Histogram(), new Histogram(), new Histogram()];
    for (const node of view.nodes) {
      const [now, then] = [node.activity, earlier.get(node.id)];
      if (!now || !then) continue;
      const gain = (name) => (now[name] ?? 0) - (then[name] ?? 0);
      if (counters.some((name) => gain(name) < 0)) continue;
      for (const name of counters) {
        rates[name] += gain(name) / elapsed;
        this.totals[name] += gain(name);
      }
      reads.add(now.read_seconds, then.read_seconds);
      writes.add(now.write_seconds, then.write_seconds);
      transactions.add(now.transaction_seconds, then.transaction_seconds);
      const own = { writes: new Histogram().add(now.write_seconds, then.write_seconds), transactions: new Histogram().add(now.transaction_seconds, then.transaction_seconds) };
      node.rate = (gain("reads") + own.writes.total() + own.transactions.total()) / elapsed;
      node.errors = gain("errors") / elapsed;
      node.writeP99 = own.writes.quantile(0.99);
      node.transactionP99 = own.transactions.quantile(0.99);
    }
    // A store's own count of writes has the steps of transactions, which are no caller's requests.
    return { ...rates, writes: writes.total() / elapsed, transactions: transactions.total() / elapsed, readP99: reads.quantile(0.99),
      writeP99: writes.quantile(0.99), writeP50: writes.quantile(0.5), transactionP99: transactions.quantile(0.99), transactionP50: transactions.quantile(0.5) };
  }
}

class Histogram {
  bounds = [];
  counts = [];

  add(now, then) {
    this.bounds = now?.bounds ?? this.bounds;
    now?.counts?.forEach((n, i) => (this.counts[i] = (this.counts[i] ?? 0) + n - (then?.counts?.[i] ?? 0)));
    return this;
  }

  total() {
    return this.counts.reduce((a, b) => a + b, 0);
  }

  // quantile interpolates inside a bucket, as Prometheus does.
  quantile(q) {
    let wanted = q * this.total();
    for (const [i, n] of this.counts.entries()) {
      const low = this.bounds[i - 1] ?? 0;
      if (n > 0 && wanted <= n) return low + ((this.bounds[i] ?? low) - low) * (wanted / n);
      wanted -= n;
    }
    return NaN;
  }
}
