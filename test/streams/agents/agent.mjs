// An agent on an official client with retries off. Usage: agent.mjs openai|anthropic NAME TURNS
import assert from "node:assert";
import Anthropic from "@anthropic-ai/sdk";
import OpenAI from "openai";

const [maker, name, turns] = process.argv.slice(2);
const { MODEL_URL: url, WORDS: words } = process.env;
const gpt = new OpenAI({ baseURL: `${url}/v1`, apiKey: "none", maxRetries: 0 });
const claude = new Anthropic({ baseURL: url, apiKey: "none", maxRetries: 0 });

async function ask(content) {
  const request = { model: "mock", max_tokens: 1000, messages: [{ role: "user", content }] };
  if (maker === "anthropic") return claude.messages.stream(request).finalText();
  let text = "";
  for await (const chunk of await gpt.chat.completions.create({ ...request, stream: true })) text += chunk.choices[0].delta.content ?? "";
  return text;
}

for (let turn = 0; turn < Number(turns); turn++) {
  const question = `${name}/${turn}`;
  assert.equal(await ask(question), Array.from({ length: Number(words) }, (_, word) => `${question}:${word} `).join(""));
}
