// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "56bc6079539531ff96af8e992fc027204a2ab54b3205330348b5da4cc627ace5",
  methods: {
    "tender": { parameters: [["lane", "String<16>"], ["deliverBy", "Int"], ["pay", "Stack<_>"]], result: "Nat" },
    "withdraw": { parameters: [["id", "Nat"]], result: [] },
    "accept": { parameters: [["id", "Nat"]], result: [] },
    "book": { parameters: [["lane", "String<16>"], ["shipper", "Address"], ["carrier", "Address"], ["deliverBy", "Int"], ["pay", "Stack<_>"]], result: "Nat" },
    "insure": { parameters: [["id", "Nat"], ["premium", "Stack<_>"]], result: "Nat" },
    "deliver": { parameters: [["id", "Nat"], ["proof", "Bytes<32>"]], result: [] },
    "dispute": { parameters: [["id", "Nat"]], result: [] },
    "rule": { parameters: [["id", "Nat"], ["award", "Nat"]], result: [] },
    "assign": { parameters: [["id", "Nat"], ["to", "Address"]], result: [] },
    "release": { parameters: [["payee", "Address"], ["debt", "Nat"]], result: [] },
    "sweep": { parameters: [], result: [] },
    "upgrade": { parameters: [["code", "Bytes<49152>"]], result: [] },
    "payHeir": { parameters: [["asset", "Asset"]], result: [] },
  },
  views: {
    "currency": { parameters: [], result: "Asset" },
    "invoice": { parameters: [["id", "Nat"]], result: [["state", { oneOf: ["Tendered", "Accepted", "Delivered", "Disputed"] }], ["carrier", { list: "Address", max: 1 }], ["assignee", { list: "Address", max: 1 }], ["net", "Nat"]] },
    "policyOf": { parameters: [["id", "Nat"]], result: { list: "Nat", max: 1 } },
  },
  cells: {
    "last": "Nat",
    "lastDebt": "Nat",
  },
  tables: {
    "loads": { key: "Nat", row: [["state", { oneOf: ["Tendered", "Accepted", "Delivered", "Disputed"] }], ["lane", "String<16>"], ["shipper", "Address"], ["carrier", { list: "Address", max: 1 }], ["assignee", { list: "Address", max: 1 }], ["due", "Int"], ["pay", "Stack<_>"], ["policy", { list: "Nat", max: 1 }]] },
    "owed": { key: [["payee", "Address"], ["debt", "Nat"]], row: "Stack<_>" },
  },
  reviewed: {"code":[{"program":"495b3c611fe6ef76384c07c1287185296298fe794f343ce02a7f88806f0f7af5","imports":[],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false},{"program":"e23bcecac749b80a005034189b4b16625bb6dcb704c56bf5be5359de500de447","imports":[],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false},{"program":"56bc6079539531ff96af8e992fc027204a2ab54b3205330348b5da4cc627ace5","imports":[{"name":"members","label":"members","program":"495b3c611fe6ef76384c07c1287185296298fe794f343ce02a7f88806f0f7af5"},{"name":"insurer","label":"insurer","program":"e23bcecac749b80a005034189b4b16625bb6dcb704c56bf5be5359de500de447"}],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false}],"running":[]},
} as const satisfies Bindings;
