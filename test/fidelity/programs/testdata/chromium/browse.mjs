import assert from "node:assert";
import { execSync } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
// @ts-expect-error: only the test installs this package.
import { chromium } from "playwright-core";

const html = `<button onclick="count()">count</button><p id="shown">0</p><script>
  let clicks = 0;
  async function count() { shown.textContent = await (await fetch("/echo/" + ++clicks)).text(); }
</script>`;
http.createServer((req, res) => res.setHeader("content-type", "text/html").end(req.url.startsWith("/echo/") ? req.url.slice(6) : html))
  .listen(8000, "127.0.0.1");

const sandboxed = process.getuid() !== 0;
const browser = await chromium.launch({
  executablePath: execSync("command -v chromium").toString().trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
  timeout: 0,
  chromiumSandbox: sandboxed,
});
const context = await browser.newContext({ viewport: { width: 640, height: 480 } });
context.setDefaultTimeout(0);
async function open() {
  const page = await context.newPage();
  page.on("crash", () => assert.fail("a tab crashed"));
  await page.goto("http://127.0.0.1:8000/");
  return page;
}
// The oldest renderer is in pid namespaces and a network of its own, and has no capability.
function checkSandbox() {
  const [status, devices] = ["status", "net/dev"].map((name) => execSync(`cat /proc/$(pgrep -of 'type=[r]enderer')/${name}`).toString());
  assert.match(status, /NSpid:(\t\d+){3}\n[^]*CapPrm:\t0+\n[^]*NoNewPrivs:\t1/);
  assert.deepEqual(devices.match(/\w+:/g), ["lo:"]);
}
const kept = await open();
let first;
for (let lap = 1; !fs.existsSync("stop"); lap++) {
  await kept.click("button");
  await kept.waitForFunction(`shown.textContent === "${lap}"`);
  const fresh = await open();
  const picture = await fresh.screenshot();
  assert(picture.equals((first ??= picture)), "the page looks different");
  await fresh.close();
  if (sandboxed) checkSandbox();
  console.log(`lap ${lap}`);
  await sleep(1000);
}
await browser.close();
process.exit(0);
