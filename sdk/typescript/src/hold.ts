import { setTimeout as sleep } from "node:timers/promises";

const stallMs = 1000;

/**
 * Keeps making a call until a signal, once handlers have taken a second in all.
 * Their caller may then be far behind, and so be slow to learn that it has to attach again.
 */
export class Hold {
  private left = stallMs;
  private holds = false;

  constructor(
    private readonly call: (until: AbortSignal) => Promise<void>,
    private readonly until: AbortSignal,
  ) {}

  /** Counts the time of a handler. */
  async handling(handler: () => Promise<void>): Promise<void> {
    const began = performance.now();
    const timer = setTimeout(() => void this.hold(), this.left).unref();
    try {
      await handler();
    } finally {
      clearTimeout(timer);
      this.left = Math.max(this.left - (performance.now() - began), 0);
      if (this.left === 0) void this.hold(); // A handler that blocks lets no timer fire.
    }
  }

  private async hold(): Promise<void> {
    if (this.holds) return;
    this.holds = true;
    while (!this.until.aborted) {
      await this.call(this.until).catch(() => undefined); // The caller learns of a failure by itself.
      await sleep(stallMs, undefined, { ref: false });
    }
  }
}
