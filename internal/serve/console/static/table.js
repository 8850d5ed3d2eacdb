// Table is a sortable table that builds only the rows in sight. A column is
// {title, width, by(item), show(item), number}.

import { element } from "./format.js";

const rowHeight = 28;
const rowsBuilt = 24;

export class Table {
  #items = [];
  #picked = null;
  #body = element("tbody");
  #box;
  #columns;
  #onPick;
  #sort;

  constructor(box, columns, sortBy, onPick) {
    [this.#box, this.#columns, this.#onPick] = [box, columns, onPick];
    const headings = columns.map((column) => {
      const th = element("th", column.number && "number", element("button", "", column.title));
      th.style.width = column.width ?? "";
      th.onclick = () => {
        const down = this.#sort?.column === column ? !this.#sort.down : Boolean(column.number);
        this.#sort = { column, down };
        headings.forEach((h) => h.removeAttribute("aria-sort"));
        th.setAttribute("aria-sort", down ? "descending" : "ascending");
        this.show(this.#items, this.#picked);
      };
      return th;
    });
    box.append(element("table", "", element("thead", "", element("tr", "", ...headings)), this.#body));
    box.onscroll = () => this.#build();
    headings[sortBy].click();
  }

  show(items, picked) {
    const { column, down } = this.#sort;
    const keyed = items.map((item) => [column.by(item), item]);
    keyed.sort(([a], [b]) => (down ? -1 : 1) * ((a > b) - (a < b)));
    [this.#items, this.#picked] = [keyed.map(([, item]) => item), picked];
    this.#build();
  }

  scrollToPicked() {
    const top = this.#items.indexOf(this.#picked) * rowHeight;
    const { scrollTop, clientHeight } = this.#box;
    if (top < scrollTop || top + 2 * rowHeight > scrollTop + clientHeight) this.#box.scrollTop = top - 2 * rowHeight;
  }

  #build() {
    const first = Math.max(0, Math.min(Math.floor(this.#box.scrollTop / rowHeight) - 3, this.#items.length - rowsBuilt));
    const items = this.#items.slice(first, first + rowsBuilt);
    const rows = items.map((item) => {
      const cells = this.#columns.map((c) => element("td", c.number && "number", c.show?.(item) ?? c.by(item)));
      const tr = element("tr", item === this.#picked && "picked", ...cells);
      tr.onpointerup = () => this.#onPick?.(item);
      return tr;
    });
    this.#body.replaceChildren(spacer(first), ...rows, spacer(this.#items.length - first - items.length));
  }
}

function spacer(rows) {
  const tr = element("tr");
  tr.style.height = `${rows * rowHeight}px`;
  return tr;
}
