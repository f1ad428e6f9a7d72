// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "0b9224041270476cc757a66ad1d65b531c96495c31634de496e25dfdc37844e6",
  methods: {
    "bid": { parameters: [["load", "Nat"], ["note", "String<16>"], ["bond", "Stack"]], result: [["who", "Address"], ["count", "Nat"]] },
    "change": { parameters: [["pay", "Stack"]], result: [["left", "Stack"], ["kept", "Nat"]] },
    "add": { parameters: [["amount", "Wide"]], result: "Wide" },
    "delete": { parameters: [["new'", "String<8>"], ["constructor", [["", "Int"], ["", "Bool"]]], ["gr\u00f6\u00dfe", "Bytes<4>"]], result: [] },
    "then": { parameters: [["function", "Nat"], ["toString'", "String<8>"]], result: [] },
    "mirror": { parameters: [["all", { list: [["to'", "Address"], ["data", "Bytes<4>"], ["text", "String<32>"]], max: 2 }]], result: { list: [["to'", "Address"], ["data", "Bytes<4>"], ["text", "String<32>"]], max: 2 } },
    "close": { parameters: [], result: [] },
  },
  views: {
    "constructor'": { parameters: [], result: "Nat" },
    "typeof": { parameters: [["x", [["__proto__", "Int"], ["tuple", "Bool"]]]], result: [["__proto__", "Int"], ["tuple", "Bool"]] },
  },
  cells: {
    "total": "Wide",
    ["__proto__"]: [["class", "Nat"], ["length", "String<8>"]],
    "pot": "Stack",
  },
  tables: {
    "bids": { key: [["bidder", "Address"], ["load", "Nat"]], row: [["note", "String<16>"], ["bond", "Stack"]] },
    "words": { key: "String<8>", row: [] },
    "pairs": { key: [["", "Int"], ["", "Bool"]], row: "Bytes<4>" },
  },
  reviewed: {"code":[{"program":"0b9224041270476cc757a66ad1d65b531c96495c31634de496e25dfdc37844e6","imports":[],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false}],"running":[]},
} as const satisfies Bindings;
