import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.locks.ReentrantLock;

/** A self-checking agent. workloads.go describes what it does. */
public final class Agent {
  static final int CHUNK = 16384, PER_MIB = 64, POOL = 16 << 20;
  static final String TOOL = "while read -r n; do [ \"$(wc -c <transcript)\" -ge \"$n\" ] || touch torn; done";

  final ReentrantLock lock = new ReentrantLock(true);
  final Random random = new Random();
  final double chunksPerMs = setting("RATE_KIB", 5120) / 16.0 / 1000;
  final int sleepMs = setting("SLEEP_MS", 1);
  final Process tool = new ProcessBuilder("sh", "-c", TOOL).start();
  final byte[] pool = new byte[POOL], scratch = new byte[CHUNK];
  final byte[][] context = new byte[setting("MEMORY_MIB", 64) * PER_MIB][];
  final int[] versions = new int[context.length + setting("FILES_MIB", 64) * PER_MIB];
  final String[] history = new String[1000];
  final OutputStream transcript = new FileOutputStream("transcript");
  long turn, writes, written;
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
    random.nextBytes(pool);
    int mask = setting("DENSE", 0) == 1 ? 255 : 15;
    for (int i = 0; i < POOL; i++) pool[i] = (byte) ((i & 32) != 0 ? 65 + (i & 31) : pool[i] & mask);
    for (int i = 0; i < context.length; i++) context[i] = Arrays.copyOfRange(pool, expected(i), expected(i) + CHUNK);
    Files.createDirectory(Path.of("work"));
    for (int first = context.length; first < versions.length; first += PER_MIB) {
      try (OutputStream file = new FileOutputStream(fileOf(first))) {
        for (int i = first; i < first + PER_MIB; i++) file.write(pool, expected(i), CHUNK);
      }
    }
    last = now();
  }

  String fileOf(int i) {
    return "work/" + (i - context.length) / PER_MIB;
  }

  /** Returns where in the pool a chunk's content is. */
  int expected(int i) {
    return (int) ((i * 1000003L + versions[i] * 7919L) % (POOL - CHUNK));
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
      require(Arrays.equals(found, 0, CHUNK, pool, expected(i), expected(i) + CHUNK), "chunk " + i + " is wrong");
      if (!rewrite) return;
      versions[i]++;
      writes++;
      System.arraycopy(pool, expected(i), found, 0, CHUNK);
      if (file != null) {
        file.seek(i % PER_MIB * CHUNK);
        file.write(found);
      }
    }
  }

  void step() throws IOException {
    double now = now();
    gap = Math.max(gap, now - last - sleepMs);
    debt = Math.min(debt + (now - last) * chunksPerMs, PER_MIB);
    last = now;
    for (int i = 0; i < 50000; i++) thought = thought * 1103515245 + 12345;
    for (; debt >= 1; debt--) {
      visit(writes % 8 == 7 ? random.nextInt(context.length, versions.length) : random.nextInt(context.length), true);
    }
    history[(int) (++turn % history.length)] = "thought " + thought;
    require(Files.size(Path.of("transcript")) == written, "the transcript disagrees with memory");
    byte[] line = (turn + "\n").getBytes();
    transcript.write(line);
    written += line.length;
    if (chunksPerMs > 0 && now - lastTool > 1000) {
      lastTool = now;
      tool.getOutputStream().write((written + "\n").getBytes());
      tool.getOutputStream().flush();
    }
  }

  void answer(HttpExchange exchange) throws IOException {
    lock.lock();
    try (exchange) {
      if (exchange.getRequestURI().getPath().equals("/check")) {
        for (int i = 0; i < versions.length; i++) visit(i, false);
        require(Arrays.stream(versions).asLongStream().sum() == writes, "the versions disagree with their count");
        require(!new File("torn").exists() && tool.isAlive(), "the tool shell disagrees");
        last = now();
      }
      byte[] body = ("{\"turn\":" + turn + ",\"gap_ms\":" + gap + ",\"bad\":\"" + bad + "\"}").getBytes();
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
