import java.io.*;
import java.util.*;
import java.util.concurrent.*;

/** Counts in memory, in a file, through a child process and in a thread until its input ends. */
public class Count {
    public static void main(String[] args) throws Exception {
        var pool = Executors.newFixedThreadPool(2);
        var stop = pool.submit(System.in::readAllBytes);
        var seen = new ArrayList<String>();
        var log = new FileOutputStream("log");
        while (!stop.isDone()) {
            int n = pool.submit(() -> seen.size() + 1).get();
            seen.add("" + n);
            log.write('x');
            if (new File("log").length() != n) throw new AssertionError("file");
            if (n % 8 == 0 && !new String(new ProcessBuilder("echo", "" + n).start().getInputStream().readAllBytes()).equals(n + "\n")) throw new AssertionError("child");
            if (n % 32 == 0) System.gc();
            System.out.println("tick");
            Thread.sleep(2);
        }
        pool.shutdown();
    }
}
