import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32;

/** A self-checking agent. workloads.go describes what it does. */
public final class Agent {
  static final int CHUNK = 16384, PER_MIB = 64;
  static final String TOOL = "while read -r n; do [ \"$(wc -c <transcript)\" -ge \"$n\" ] || touch torn; done";

  final ReentrantLock lock = new ReentrantLock(true);
  final SplittableRandom random = new SplittableRandom();
  final CRC32 crc = new CRC32();
  final long mask = setting("DENSE", 0) == 1 ? -1 : 0x0f0f0f0f0f0f0f0fL;
  final boolean silent = setting("SILENT", 0) == 1;
  volatile int rateKiB = setting("RATE_KIB", 5120), sleepMs = setting("SLEEP_MS", 1);
  final Process tool = new ProcessBuilder("sh", "-c", TOOL).start();
  final byte[] scratch = new byte[CHUNK];
  final byte[][] context = new byte[setting("MEMORY_MIB", 64) * PER_MIB][];
  final int[] versions = new int[context.length + setting("FILES_MIB", 64) * PER_MIB];
  final long[] sums = new long[versions.length];
  final String[] history = new String[1000];
  final OutputStream transcript = new FileOutputStream("transcript");
  final ArrayDeque<String> marks = new ArrayDeque<>();
  long turn, writes, written, markedAt;
  int thought;
  double debt, gap, last, lastTool;
  String bad = "";

  static int setting(String name, int otherwise) {
    return Integer.parseInt(System.getenv().getOrDefault(name, String.valueOf(otherwise)));
  }

  static double now() {
    return System.nanoTime() / 1e6;
  }

  Agent() throws IOException {
    for (int i = 0; i < context.length; i++) context[i] = renew(i, new byte[CHUNK]);
    Files.createDirectory(Path.of("work"));
    for (int first = context.length; first < versions.length; first += PER_MIB) {
      try (OutputStream file = new FileOutputStream(fileOf(first))) {
        for (int i = first; i < first + PER_MIB; i++) file.write(renew(i, scratch));
      }
    }
    last = now();
  }

  String fileOf(int i) {
    return "work/" + (i - context.length) / PER_MIB;
  }

  /** Chooses one of n chunks, and a few far more often than the rest. */
  int pick(int n) {
    return (int) ((long) (n * Math.pow(random.nextDouble(), 3)) * 1000003 % n);
  }

  long sumOf(int i, byte[] chunk) {
    crc.reset();
    crc.update(chunk);
    return crc.getValue() + versions[i];
  }

  /** Makes new content for chunk i. */
  byte[] renew(int i, byte[] chunk) {
    ByteBuffer words = ByteBuffer.wrap(chunk);
    for (int w = 0; w < CHUNK / 8; w++) {
      words.putLong((w & 4) != 0 ? 0x4142434445464748L + (w & 3) * 0x0808080808080808L : random.nextLong() & mask);
    }
    sums[i] = sumOf(i, chunk);
    return chunk;
  }

  void require(boolean holds, String problem) {
    if (!holds && bad.isEmpty()) bad = problem;
  }

  /** Checks a chunk, and perhaps gives it a new version. */
  void visit(int i, boolean rewrite) throws IOException {
    try (RandomAccessFile file = i < context.length ? null : new RandomAccessFile(fileOf(i), "rw")) {
      byte[] found = file == null ? context[i] : scratch;
      if (file != null) {
        file.seek(i % PER_MIB * CHUNK);
        file.readFully(found);
      }
      require(sumOf(i, found) == sums[i], "chunk " + i + " is wrong");
      if (!rewrite) return;
      versions[i]++;
      writes++;
      renew(i, found);
      if (file != null) {
        file.seek(i % PER_MIB * CHUNK);
        file.write(found);
      }
    }
  }

  void step() throws IOException {
    long ms = System.currentTimeMillis();
    if (ms - markedAt >= 200) {
      markedAt = ms;
      marks.addLast("{\"ms\":" + ms + ",\"turn\":" + turn + "}");
      if (marks.size() > 256) marks.removeFirst();
    }
    double now = now();
    gap = Math.max(gap, now - last - sleepMs);
    debt = Math.min(debt + (now - last) * rateKiB / 16 / 1000, PER_MIB);
    last = now;
    for (int i = 0; i < 50000; i++) thought = thought * 1103515245 + 12345;
    for (; debt >= 1; debt--) {
      visit(writes % 8 == 7 ? context.length + pick(versions.length - context.length) : pick(context.length), true);
    }
    history[(int) (++turn % history.length)] = "thought " + thought;
    require(Files.size(Path.of("transcript")) == written, "the transcript disagrees with memory");
    byte[] line = (silent ? "" : turn + "\n").getBytes();
    transcript.write(line);
    written += line.length;
    if (rateKiB > 0 && now - lastTool > 1000) {
      lastTool = now;
      tool.getOutputStream().write((written + "\n").getBytes());
      tool.getOutputStream().flush();
    }
  }

  void answer(HttpExchange exchange) throws IOException {
    lock.lock();
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (path.startsWith("/pace/")) {
        rateKiB = Integer.parseInt(path.split("/")[2]);
        sleepMs = Integer.parseInt(path.split("/")[3]);
      } else if (path.equals("/check")) {
        for (int i = 0; i < versions.length; i++) visit(i, false);
        require(Arrays.stream(versions).asLongStream().sum() == writes, "the versions disagree with their count");
        require(!new File("torn").exists() && tool.isAlive(), "the tool shell disagrees");
        last = now();
      }
      String record = path.equals("/marks") ? String.join(",", marks) : "";
      byte[] body = ("{\"turn\":" + turn + ",\"gap_ms\":" + gap + ",\"bad\":\"" + bad + "\",\"marks\":[" + record + "]}").getBytes();
      gap = 0;
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } finally {
      lock.unlock();
    }
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Agent agent = new Agent();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8080), 0);
    server.createContext("/", agent::answer);
    server.start();
    while (true) {
      agent.lock.lock();
      try {
        agent.step();
      } finally {
        agent.lock.unlock();
      }
      Thread.sleep(agent.sleepMs);
    }
  }
}
