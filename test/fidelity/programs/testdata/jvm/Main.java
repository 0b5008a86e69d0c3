import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

public class Main {
    static final int KEYS = 20000;

    static byte[] value(int key, int lap) {
        byte[] value = new byte[1000];
        new Random(key * 1000003L + lap).nextBytes(value);
        return value;
    }

    static void check(boolean ok, String what) {
        if (!ok) {
            System.out.println("FAIL " + what);
            Runtime.getRuntime().halt(1);
        }
    }

    public static void main(String[] args) {
        try {
            work();
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    static void work() throws Exception {
        var heap = new ConcurrentHashMap<Integer, byte[]>();
        IntStream.range(0, KEYS).forEach(key -> heap.put(key, value(key, 0)));
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 8000), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(heap.get(Integer.valueOf(exchange.getRequestURI().getQuery())));
            exchange.close();
        });
        server.start();
        var client = HttpClient.newHttpClient();
        var file = FileChannel.open(Path.of("mapped"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        var mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, 4096);
        for (int n = 1; !Files.exists(Path.of("stop")); n++) {
            int lap = n;
            IntStream.range(0, KEYS).parallel().forEach(key -> check(Arrays.equals(heap.put(key, value(key, lap)), value(key, lap - 1)), "heap"));
            for (int key = 0; key < 10; key++) {
                var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:8000/?" + key)).build();
                check(Arrays.equals(client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), value(key, lap)), "reply");
            }
            check(mapped.getInt(0) == lap - 1, "mapped file");
            mapped.putInt(0, lap);
            var child = new ProcessBuilder("od", "-An", "-N4", "-tu4", "--endian=big", "mapped").start();
            check(new String(child.getInputStream().readAllBytes()).trim().equals("" + lap) && child.waitFor() == 0, "child");
            System.out.println("lap " + lap);
            Thread.sleep(500);
        }
    }
}
