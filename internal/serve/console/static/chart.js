// drawChart fills a card with a headline, a legend and a line for each series.
// A series is {name, color, of(frame)}; one with a text in place of a color is
// only in the legend. With a floor, the scale is logarithmic from there up.

import { color, element, surface } from "./format.js";

export function drawChart(card, history, { headline, format, series, floor }) {
  const last = history.frames.at(-1);
  card.querySelector("strong").textContent = format(headline(last));
  card.querySelector(".legend").replaceChildren(...series.filter((s) => s.name).flatMap((s) => {
    const swatch = element("i");
    swatch.style.background = s.color ? `var(--${s.color})` : "";
    return [element("span", "", swatch, s.name), element("b", "", s.text ?? format(s.of(last)))];
  }));

  const { pen, width, height } = surface(card.querySelector("canvas"));
  const lines = series.filter((s) => s.color);
  const most = Math.max(0, ...lines.flatMap((s) => history.frames.map(s.of)).filter(Number.isFinite));
  const top = floor ? floor * 10 ** Math.max(1, Math.ceil(Math.log10(most / floor))) : roundUp(most);
  const [start, end] = history.window();
  const gutter = 46;
  const x = (time) => gutter + ((time - start) / (end - start)) * (width - gutter - 2);
  const fraction = (value) => (floor ? Math.log(Math.max(floor, value) / floor) / Math.log(top / floor) : value / top);
  const y = (value) => height - 6.5 - fraction(value) * (height - 14);
  const grid = floor ? [1, 10, 100, 1e3, 1e4, 1e5].map((n) => n * floor).filter((n) => n <= top) : [0, top / 2, top];

  pen.textAlign = "right";
  pen.textBaseline = "middle";
  for (const value of grid) {
    pen.fillStyle = color("line");
    pen.fillRect(gutter, Math.floor(y(value)), width, 1);
    pen.fillStyle = color("faint");
    if (floor || value !== top / 2) pen.fillText(value ? format(value) : "0", gutter - 8, y(value));
  }
  pen.lineWidth = 1.75;
  pen.lineJoin = "round";
  for (const s of lines.toReversed()) {
    pen.strokeStyle = pen.fillStyle = color(s.color);
    for (const run of runs(history.frames.filter((f) => f.time >= start), s.of)) {
      pen.beginPath();
      run.forEach((f) => pen.lineTo(x(f.time), y(s.of(f))));
      pen.stroke();
      pen.lineTo(x(run.at(-1).time), y(0));
      pen.lineTo(x(run[0].time), y(0));
      pen.globalAlpha = 0.06;
      pen.fill();
      pen.globalAlpha = 1;
    }
  }
}

// runs breaks a line wherever a value or a frame is missing.
function runs(frames, of) {
  const all = [];
  for (const frame of frames.filter((f) => Number.isFinite(of(f)))) {
    if (all.at(-1)?.at(-1).time === frame.from) all.at(-1).push(frame);
    else all.push([frame]);
  }
  return all;
}

function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n || 1));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => power * step >= n);
}
