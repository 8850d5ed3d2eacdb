// KeyMap draws the keyspace downwards and time across. Colors have a fixed
// meaning, so that a quiet cluster never looks hot, and a pixel that covers
// several ranges shows the hottest. A range that cannot serve is striped, and
// so never looks like an idle one.

import { $, bytes, clock, color, element, lastWhere, rate, surface } from "./format.js";

const ramp = [[20, 16, 46], [59, 25, 112], [128, 38, 130], [196, 60, 116], [247, 120, 92], [254, 196, 136], [252, 250, 200]];
const palette = Array.from({ length: 256 }, (_, i) => {
  const at = (i / 256) * (ramp.length - 1);
  const [from, to] = ramp.slice(Math.floor(at));
  return from.map((c, j) => c + (to[j] - c) * (at % 1));
});

// Each scale is logarithmic from its first tick to its last.
const scales = {
  load: { low: 1, high: 1e4, ticks: ["≤ 1", "10", "100", "1k", "10k"] },
  bytes: { low: 2 ** 10, high: 2 ** 26, ticks: ["≤ 1 KiB", "16 KiB", "256 KiB", "4 MiB", "64 MiB"] },
};

const shapes = {
  split: [[-3, -3.5], [3.5, 0], [-3, 3.5]],
  merge: [[0, -4], [4, 0], [0, 4], [-4, 0]],
  snapshot: Array.from({ length: 12 }, (_, i) => [3 * Math.cos((i * Math.PI) / 6), 3 * Math.sin((i * Math.PI) / 6)]),
};

const stripes = [[255, 45, 45], [255, 255, 255]];

const gutter = 150; // for keys
const labelLength = 21;
const footer = 22; // for times

// abridge shortens sorted keys, keeping in each the place where it first differs
// from the one before.
function abridge(labels) {
  return labels.map((label, i) => {
    const other = labels[i - 1] || labels[i + 1] || "";
    let same = 0;
    while (same < label.length && label[same] === other[same]) same++;
    const from = Math.max(0, Math.min(label.length, same + 6) - labelLength);
    const part = label.slice(from, from + labelLength);
    const headed = from > 0 ? `…${part.slice(1)}` : part || "(start)";
    return from + labelLength < label.length ? `${headed.slice(0, -1)}…` : headed;
  });
}

export class KeyMap {
  measure = "load";
  picked = null; // the index of a range in the last frame
  #zoom = null; // the first and last keys in view
  #drag = null;
  #canvas = $("#map canvas");
  #history;

  constructor(history, onPick) {
    this.#history = history;
    const c = this.#canvas;
    c.onpointerdown = (e) => {
      if (!history.latest) return;
      this.#drag = [e.offsetY, e.offsetY];
      c.setPointerCapture(e.pointerId);
    };
    c.onpointermove = (e) => {
      if (!history.latest) return;
      this.#explain(e.offsetX, e.offsetY);
      if (!this.#drag) return;
      this.#drag[1] = e.offsetY;
      this.draw();
    };
    c.onpointerup = () => {
      if (!this.#drag) return;
      const [top, bottom] = this.#drag.sort((a, b) => a - b);
      this.#drag = null;
      if (bottom - top < 5) onPick(this.#boundaryAt(top).label);
      else this.#setZoom([this.#boundaryAt(top).key, this.#boundaryAt(bottom).key]);
    };
    c.onpointercancel = () => (this.#drag = null);
    c.onpointerleave = () => ($("#tip").hidden = true);
    $("#unzoom").onclick = () => this.#setZoom(null);
  }

  #setZoom(zoom) {
    this.#zoom = zoom;
    $("#unzoom").hidden = !zoom;
    this.draw();
  }

  // view converts ranks and times to pixels. A missing boundary is the end.
  #view() {
    const { axis } = this.#history;
    const [first, last] = this.#zoom?.map((key) => lastWhere(axis, (b) => b.key <= key)) ?? [0, axis.length - 1];
    const [start, end] = this.#history.window();
    const [width, height] = [this.#canvas.clientWidth - gutter, this.#canvas.clientHeight - footer];
    const rows = last + 1 - first;
    return {
      first, rows, start, end, width, height,
      x: (time) => gutter + ((time - start) / (end - start)) * width,
      y: (boundary) => (((boundary?.rank ?? axis.length) - first) / rows) * height,
    };
  }

  #boundaryAt(y) {
    const { first, rows, height } = this.#view();
    return this.#history.axis[first + Math.max(0, Math.min(rows - 1, Math.floor((y / height) * rows)))];
  }

  draw() {
    if (this.#history.axis.length === 0) return;
    const { pen } = surface(this.#canvas);
    const view = this.#view();
    this.#drawAxes(pen, view);
    pen.beginPath();
    pen.roundRect(gutter, 0, view.width, view.height, 4);
    pen.clip();
    pen.fillStyle = color("page");
    pen.fill();
    this.#drawHeat(pen, view);
    this.#drawMarks(pen, view);
    this.#drawChoice(pen, view);
    $("#scale").style.backgroundImage = `linear-gradient(to right, ${ramp.map((c) => `rgb(${c})`)})`;
    $("#scale").replaceChildren(...scales[this.measure].ticks.map((t) => element("span", "", t)));
  }

  // Each frame is painted as a column one pixel wide, then stretched.
  #drawHeat(pen, view) {
    const { frames } = this.#history;
    const { low, high } = scales[this.measure];
    const pixels = Math.round(view.height * devicePixelRatio);
    const image = new ImageData(frames.length, pixels);
    const column = new Float32Array(pixels);
    const edge = new Uint8Array(pixels);
    frames.forEach((frame, x) => {
      const values = frame[this.measure];
      column.fill(0);
      edge.fill(0);
      for (let i = 0; i < values.length; i++) {
        const top = Math.floor(view.y(frame.starts[i]) * devicePixelRatio);
        const bottom = Math.max(top + 1, Math.floor(view.y(frame.starts[i + 1]) * devicePixelRatio));
        for (let y = Math.max(0, top); y < Math.min(pixels, bottom); y++) column[y] = Math.max(column[y], frame.unavailable[i] ? Infinity : values[i]);
        if (view.height / view.rows >= 3) edge[top] = 1;
      }
      column.forEach((value, y) => {
        const heat = Math.log(Math.max(low, value) / low) / Math.log(high / low);
        const rgb = value === Infinity ? stripes[Math.floor(y / 3 / devicePixelRatio) % 2] : palette[Math.min(255, Math.floor(heat * 256))];
        const at = 4 * (y * frames.length + x);
        for (let c = 0; c < 3; c++) image.data[at + c] = edge[y] ? 0.72 * rgb[c] + 20 : rgb[c];
        image.data[at + 3] = 255;
      });
    });
    const strip = new OffscreenCanvas(image.width, image.height);
    strip.getContext("2d").putImageData(image, 0, 0);
    pen.imageSmoothingEnabled = false;
    frames.forEach((frame, x) => {
      const left = Math.floor(view.x(frame.from));
      pen.drawImage(strip, x, 0, 1, pixels, left, 0, Math.ceil(view.x(frame.time)) - left, view.height);
    });
  }

  // Marks of a kind that would touch are drawn as one.
  #drawMarks(pen, view) {
    pen.strokeStyle = `rgb(${ramp[0]})`;
    for (const [kind, shape] of Object.entries(shapes)) {
      pen.fillStyle = getComputedStyle($(`.mark.${kind}`)).color;
      const taken = new Set();
      for (const frame of this.#history.frames) {
        for (const mark of frame.marks.filter((m) => m.kind === kind)) {
          const x = view.x(frame.from);
          const y = kind === "snapshot" ? (view.y(mark.at) + view.y(mark.until)) / 2 : view.y(mark.at);
          const cell = Math.floor(x / 9) * 1000 + Math.floor(y / 9);
          if (y < 0 || y > view.height || taken.has(cell)) continue;
          taken.add(cell);
          pen.beginPath();
          shape.forEach(([dx, dy]) => pen.lineTo(x + dx, y + dy));
          pen.closePath();
          pen.stroke();
          pen.fill();
        }
      }
    }
  }

  #drawChoice(pen, view) {
    const { starts } = this.#history.frames.at(-1);
    pen.fillStyle = "#fff";
    if (this.picked !== null) {
      const y = (view.y(starts[this.picked]) + view.y(starts[this.picked + 1])) / 2;
      const half = Math.max(2, y - view.y(starts[this.picked]));
      pen.fillRect(gutter + view.width - 4, y - half, 4, 2 * half);
    }
    if (this.#drag) {
      pen.globalAlpha = 0.25;
      pen.fillRect(gutter, this.#drag[0], view.width, this.#drag[1] - this.#drag[0]);
    }
  }

  #drawAxes(pen, view) {
    pen.fillStyle = color("faint");
    pen.textBaseline = "top";
    pen.textAlign = "center";
    const wanted = ((view.end - view.start) / view.width) * 100;
    const step = 1000 * ([10, 15, 30, 60, 120, 300, 600, 1800].find((s) => 1000 * s >= wanted) ?? 3600);
    for (let time = Math.ceil(view.start / step) * step; view.x(time) < gutter + view.width - 25; time += step) {
      pen.fillText(clock(time), view.x(time), view.height + 7);
    }
    pen.font = `11px ${color("mono")}`;
    pen.textAlign = "right";
    const every = Math.ceil((view.rows * 30) / view.height);
    const named = this.#history.axis.slice(view.first, view.first + view.rows).filter((b, i) => i % every === 0 && view.y(b) < view.height - 8);
    abridge(named.map((b) => b.label)).forEach((label, i) => pen.fillText(label, gutter - 8, view.y(named[i])));
  }

  #explain(x, y) {
    const view = this.#view();
    const frame = this.#history.frames.find((f) => view.x(f.from) <= x && x <= view.x(f.time));
    const tip = $("#tip");
    tip.hidden = !frame || x < gutter || y > view.height || frame.starts.length === 0;
    if (tip.hidden) return;
    const { rank } = this.#boundaryAt(y);
    const i = lastWhere(frame.starts, (b) => b.rank <= rank);
    const near = frame.marks.filter((m) => m.at === frame.starts[i] || Math.abs(view.y(m.at) - y) < 5);
    tip.replaceChildren(
      element("b", "", `Range ${frame.ids[i]}`), element("span", "faint", ` at ${clock(frame.time)}`),
      element("div", "key", frame.starts[i].label || "(start)"),
      element("div", "key", frame.starts[i + 1]?.label ?? "(end)"),
      element("div", "", [frame.unavailable[i] ? "unavailable" : `load ${rate(frame.load[i])}`, bytes(frame.bytes[i]), ...new Set(near.map((m) => m.kind))].join(" · ")));
    tip.style.left = `${x > gutter + view.width / 2 ? x - tip.offsetWidth - 14 : x + 14}px`;
    tip.style.top = `${Math.min(y + 14, view.height - tip.offsetHeight)}px`;
  }
}
