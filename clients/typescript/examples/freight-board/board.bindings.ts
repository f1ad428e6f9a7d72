// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "6338f1c31fa8b095043f0ce6c5e251510c954cb669b913cf6c85df4b67da6705",
  methods: {
    "post": { parameters: [["route", "String<64>"], ["budget", "Stack"]], result: "Nat" },
    "bid": { parameters: [["load", "Nat"], ["price", "Nat"]], result: [] },
    "withdraw": { parameters: [["load", "Nat"]], result: [] },
    "award": { parameters: [["load", "Nat"], ["carrier", "Address"], ["price", "Nat"]], result: [] },
    "cancel": { parameters: [["load", "Nat"]], result: [] },
    "payPublisher": { parameters: [["asset", "Asset"]], result: [] },
  },
  views: {},
  cells: {
    "last": "Nat",
  },
  tables: {
    "loads": { key: "Nat", row: [["shipper", "Address"], ["route", "String<64>"], ["budget", "Stack"]] },
    "bids": { key: [["load", "Nat"], ["carrier", "Address"]], row: "Nat" },
    "bidsBy": { key: [["carrier", "Address"], ["load", "Nat"]], row: "Nat" },
  },
} as const satisfies Bindings;
