// Prints what the reader of MCAP's makers finds in a file, both by its index and from front to back.

import { readFileSync } from "node:fs";
import { McapIndexedReader, McapStreamReader } from "@mcap/core";
import { decompress } from "fzstd";

const bytes = new Uint8Array(readFileSync(process.argv[2]));
const decompressHandlers = { zstd: (packed) => decompress(packed) };
const parsed = (data) => JSON.parse(new TextDecoder().decode(data));

const readable = {
  size: async () => BigInt(bytes.length),
  read: async (offset, size) => bytes.subarray(Number(offset), Number(offset + size)),
};
const reader = await McapIndexedReader.Initialize({ readable, decompressHandlers });
const messages = [];
for await (const { channelId, logTime, data } of reader.readMessages({ validateCrcs: true })) {
  messages.push({ topic: reader.channelsById.get(channelId).topic, ns: String(logTime), value: parsed(data) });
}

const stream = new McapStreamReader({ decompressHandlers, validateCrcs: true });
stream.append(bytes);
let streamed = 0;
for (let record; (record = stream.nextRecord()); ) streamed += record.type === "Message" ? 1 : 0;
if (!stream.done()) throw new Error("the file does not end with its footer");

const schemaOf = ({ topic, schemaId }) => [topic, parsed(reader.schemasById.get(schemaId).data)];
const schemas = Object.fromEntries([...reader.channelsById.values()].map(schemaOf));
console.log(JSON.stringify({ messages, streamed, counted: Number(reader.statistics.messageCount), schemas }));
