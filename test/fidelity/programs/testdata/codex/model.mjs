// A model that calls the shell once in each turn.
import http from "node:http";
import { json } from "node:stream/consumers";

http.createServer(async (req, res) => {
  if (req.method !== "POST") return res.writeHead(404).end();
  const called = JSON.stringify(await json(req)).includes('"function_call_output"');
  const command = JSON.stringify({ cmd: "bash /app/confined.sh", yield_time_ms: 30000 });
  const item = called
    ? { type: "message", role: "assistant", id: "reply", content: [{ type: "output_text", text: "Done." }] }
    : { type: "function_call", call_id: "call", name: "exec_command", arguments: command };
  res.writeHead(200, { "content-type": "text/event-stream" });
  for (const event of [{ type: "response.output_item.done", item }, { type: "response.completed", response: { id: "turn" } }]) {
    res.write(`event: ${event.type}\ndata: ${JSON.stringify(event)}\n\n`);
  }
  res.end();
}).listen(8000, "127.0.0.1");
