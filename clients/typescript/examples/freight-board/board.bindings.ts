// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "5d580df53cebebed438901f19d9db73ac7699e691b1e59b37d6d692531c64c21",
  methods: {
    "post": { parameters: [["route", "String<64>"], ["budget", "Stack<_>"]], result: "Nat" },
    "bid": { parameters: [["load", "Nat"], ["price", "Nat"]], result: [] },
    "withdraw": { parameters: [["load", "Nat"]], result: [] },
    "award": { parameters: [["load", "Nat"], ["carrier", "Address"], ["price", "Nat"]], result: [] },
    "cancel": { parameters: [["load", "Nat"]], result: [] },
    "payHeir": { parameters: [["asset", "Asset"]], result: [] },
  },
  views: {},
  cells: {
    "last": "Nat",
  },
  tables: {
    "loads": { key: "Nat", row: [["shipper", "Address"], ["route", "String<64>"], ["budget", "Stack<_>"]] },
    "bids": { key: [["load", "Nat"], ["carrier", "Address"]], row: "Nat" },
    "bidsBy": { key: [["carrier", "Address"], ["load", "Nat"]], row: "Nat" },
  },
} as const satisfies Bindings;
