// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "f5dde4a1c0865fb14636c1fe99a04f395f8338d898b091adb47802788712d6ac",
  methods: {
    "tender": { parameters: [["lane", "String<16>"], ["deliverBy", "Int"], ["pay", "Stack<_>"]], result: "Nat" },
    "withdraw": { parameters: [["id", "Nat"]], result: [] },
    "accept": { parameters: [["id", "Nat"]], result: [] },
    "book": { parameters: [["lane", "String<16>"], ["shipper", "Address"], ["carrier", "Address"], ["deliverBy", "Int"], ["pay", "Stack<_>"]], result: "Nat" },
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
  },
  cells: {
    "last": "Nat",
    "lastDebt": "Nat",
  },
  tables: {
    "loads": { key: "Nat", row: [["state", { oneOf: ["Tendered", "Accepted", "Delivered", "Disputed"] }], ["lane", "String<16>"], ["shipper", "Address"], ["carrier", { list: "Address", max: 1 }], ["assignee", { list: "Address", max: 1 }], ["due", "Int"], ["pay", "Stack<_>"]] },
    "owed": { key: [["payee", "Address"], ["debt", "Nat"]], row: "Stack<_>" },
  },
  reviewed: {"code":[{"program":"495b3c611fe6ef76384c07c1287185296298fe794f343ce02a7f88806f0f7af5","imports":[],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false},{"program":"f5dde4a1c0865fb14636c1fe99a04f395f8338d898b091adb47802788712d6ac","imports":[{"name":"members","label":"members","program":"495b3c611fe6ef76384c07c1287185296298fe794f343ce02a7f88806f0f7af5"}],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false}],"running":[]},
} as const satisfies Bindings;
