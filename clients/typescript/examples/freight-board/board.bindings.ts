// Written by `tollgate bindings`. Pass it to `client.service`.
import type { Bindings } from "@tollgate/client";

export default {
  program: "f1280b086844c5f578612a800bce54af7b6239c3f111cb597a3a33b462efb858",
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
  reviewed: {"code":[{"program":"f1280b086844c5f578612a800bce54af7b6239c3f111cb597a3a33b462efb858","imports":[],"times":{"due":[],"sums":[]},"conditions":{"arguments":[],"apart":[]},"needsNoNotice":false}],"running":[]},
} as const satisfies Bindings;
