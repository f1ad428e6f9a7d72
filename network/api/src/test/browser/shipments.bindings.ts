// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "86e584f54cdf71fe964b9b12a4e1c97876b57eb89db7de6e5fccb49383626eec",
  methods: {
    "tender": { parameters: [["lane", "String<16>"], ["deliverBy", "Int"], ["pay", "Stack<_>"]], result: "Nat" },
    "withdraw": { parameters: [["id", "Nat"]], result: [] },
    "accept": { parameters: [["id", "Nat"]], result: [] },
    "deliver": { parameters: [["id", "Nat"], ["proof", "Bytes<32>"]], result: [] },
    "dispute": { parameters: [["id", "Nat"]], result: [] },
    "rule": { parameters: [["id", "Nat"], ["award", "Nat"]], result: [] },
    "assign": { parameters: [["id", "Nat"], ["to", "Address"]], result: [] },
    "release": { parameters: [["payee", "Address"], ["id", "Nat"]], result: [] },
    "sweep": { parameters: [], result: [] },
    "upgrade": { parameters: [["code", "Bytes<49152>"]], result: [] },
    "payHeir": { parameters: [["asset", "Asset"]], result: [] },
  },
  views: {
    "invoice": { parameters: [["id", "Nat"]], result: [["state", { oneOf: ["Tendered", "Accepted", "Delivered", "Disputed"] }], ["carrier", { list: "Address", max: 1 }], ["assignee", { list: "Address", max: 1 }], ["net", "Nat"]] },
  },
  cells: {
    "last": "Nat",
  },
  tables: {
    "loads": { key: "Nat", row: [["state", { oneOf: ["Tendered", "Accepted", "Delivered", "Disputed"] }], ["lane", "String<16>"], ["shipper", "Address"], ["carrier", { list: "Address", max: 1 }], ["assignee", { list: "Address", max: 1 }], ["due", "Int"], ["pay", "Stack<_>"]] },
    "owed": { key: [["payee", "Address"], ["load", "Nat"]], row: "Stack<_>" },
  },
} as const satisfies Bindings;
