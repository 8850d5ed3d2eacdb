// Numbers and keys as people read them, and small helpers for the page.

const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

const orDash = (format) => (n) => (Number.isFinite(n) ? format(n) : "–");

export const count = orDash((n) => whole.format(n));
export const rate = orDash((n) => (n < 1000 ? whole.format(n) : short.format(n).replace("K", "k")));
export const seconds = orDash((s) => (s < 1 ? `${+(s * 1000).toPrecision(2)} ms` : `${+s.toPrecision(2)} s`));
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function ago(s) {
  const [size, unit] = s < 120 ? [1, "second"] : s < 7200 ? [60, "minute"] : s < 172800 ? [3600, "hour"] : [86400, "day"];
  return `${plural(Math.round(s / size), unit)} ago`;
}

export function bytes(n) {
  const unit = Math.max(0, Math.min(4, Math.floor(Math.log2(n) / 10) || 0));
  const scaled = n / 1024 ** unit;
  return `${scaled < 10 ? +scaled.toFixed(1) : Math.round(scaled)} ${["B", "KiB", "MiB", "GiB", "TiB"][unit]}`;
}

// rawKey turns an escaped key into one character for each byte, which compares
// in the cluster's order.
export function rawKey(escaped) {
  const utf8 = /^[ -~]*$/.test(escaped) ? escaped : String.fromCharCode(...new TextEncoder().encode(escaped));
  return utf8.replace(/\\x([0-9a-f]{2})/g, (_, hex) => String.fromCharCode(parseInt(hex, 16)));
}

// lastWhere returns the index of the last item that passes a test, which items
// pass up to some point and then fail. It is 0 if none does.
export function lastWhere(items, test) {
  let [low, high] = [0, items.length - 1];
  while (low < high) {
    const middle = (low + high + 1) >> 1;
    if (test(items[middle])) low = middle;
    else high = middle - 1;
  }
  return low;
}

export const $ = (selector) => document.querySelector(selector);

// element builds from text and other elements only, so a key is never markup.
export function element(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

export const color = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

// surface clears a canvas for drawing in CSS pixels, at the screen's resolution.
export function surface(canvas) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { pen, width, height };
}
