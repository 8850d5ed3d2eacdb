import type * as wire from "./wire_pb";

/** One version of a key. */
export class Item {
  /** Reading `key` or `value` throws a TypeError if it is not UTF-8. `keyBytes` and `valueBytes` always work. */
  declare readonly key: string;
  declare readonly value: string;
  /** The timestamp of this version. */
  readonly modified: bigint;
  /** The timestamp of the first version since the key was last absent. */
  readonly created: bigint;
  /** The number of versions since then. */
  readonly version: bigint;

  /** @internal */
  constructor(item: wire.Item) {
    this.#set("key", item.key, item.keyBytes);
    this.#set("value", item.value, item.valueBytes);
    this.modified = item.modified;
    this.created = item.created;
    this.version = item.version;
  }

  get keyBytes(): Uint8Array {
    return Buffer.from(this.key);
  }

  get valueBytes(): Uint8Array {
    return Buffer.from(this.value);
  }

  #set(name: "key" | "value", text: string | undefined, bytes: Uint8Array | undefined): void {
    if (bytes === undefined) {
      (this as Record<typeof name, string>)[name] = text ?? "";
      return;
    }
    Object.defineProperty(this, `${name}Bytes`, { value: Buffer.from(bytes), enumerable: true });
    Object.defineProperty(this, name, {
      get(): never {
        throw new TypeError(`the ${name} is not UTF-8: use ${name}Bytes`);
      },
    });
  }
}

/** @internal */
export function optionalItem(item: wire.Item | undefined): Item | undefined {
  return item && new Item(item);
}
