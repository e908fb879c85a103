import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import rwal.Client;
import rwal.ClientOptions;
import rwal.Cluster;
import rwal.Commit;
import rwal.Outcome;
import rwal.Reader;
import rwal.ReaderOptions;
import rwal.Writer;
import rwal.WriterOptions;

/** The Java load generator of benchmarks/cases/bindings.py. Usage: LoadGenerator CONFIG LOG_COUNT RATE COMMIT_COUNT. */
public final class LoadGenerator {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int RECORD_COUNT = 5;
  private static final int RECORD_BYTES = 150;

  private LoadGenerator() {}

  /** Returns the latency of each commit in seconds, from its scheduled time. */
  private static double[] submitCommits(List<Client> logs, double rate, int commitCount) throws InterruptedException {
    double[] latencies = new double[commitCount];
    CountDownLatch outcomes = new CountDownLatch(commitCount);
    List<Writer> writers = logs.stream().map(log -> log.openWriter(new WriterOptions(), TIMEOUT)).toList();
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
    List<ByteBuffer> records = Collections.nCopies(RECORD_COUNT, record);
    long startTime = System.nanoTime();
    IntToDoubleFunction getDelay = index -> (System.nanoTime() - startTime) / 1e9 - index / rate;
    IntStream.range(0, commitCount).forEach(index -> {
      while (getDelay.applyAsDouble(index) < 0) {
        LockSupport.parkNanos(20_000);
      }
      record.putLong(0, index);
      writers.get(index % logs.size()).submitCommit(records, TIMEOUT).thenAccept(outcome -> {
        if (!(outcome instanceof Outcome.Confirmed)) {
          System.err.println(outcome);
          Runtime.getRuntime().halt(1);
        }
        latencies[index] = getDelay.applyAsDouble(index);
        outcomes.countDown();
      });
    });
    outcomes.await();
    return latencies;
  }

  private static void verifyLogs(List<Client> logs, int commitCount) throws InterruptedException {
    for (int logIndex = 0; logIndex < logs.size(); ++logIndex) {
      Client log = logs.get(logIndex);
      int index = logIndex;
      try (Reader reader = log.openReader(new ReaderOptions().setToLsn(log.getCommitPosition(TIMEOUT).lsn()))) {
        while (!reader.isFinished()) {
          for (Commit commit : reader.readCommits(TIMEOUT)) {
            verifyCommit(commit.getRecords(), index);
            index += logs.size();
          }
        }
      }
      if (index / logs.size() != commitCount / logs.size()) {
        throw new IllegalStateException("a log ends before index=" + index);
      }
    }
  }

  private static void verifyCommit(List<ByteBuffer> records, int index) {
    for (ByteBuffer record : records) {
      if (records.size() != RECORD_COUNT || record.remaining() != RECORD_BYTES || record.getLong() != index) {
        throw new IllegalStateException("unexpected commit at index=" + index);
      }
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    Cluster cluster = Cluster.connect(new ClientOptions().setConfigPath(Path.of(arguments[0])), TIMEOUT);
    List<Client> logs = IntStream.rangeClosed(1, Integer.parseInt(arguments[1]))
        .mapToObj(number -> cluster.openLog("log-" + number, TIMEOUT)).toList();
    double rate = Double.parseDouble(arguments[2]);
    int commitCount = Integer.parseInt(arguments[3]);
    double[] latencies = submitCommits(logs, rate, commitCount);
    double commitSeconds = commitCount / rate + latencies[commitCount - 1];
    long readTime = System.nanoTime();
    verifyLogs(logs, commitCount);
    double readSeconds = (System.nanoTime() - readTime) / 1e9;
    double[] measured = Arrays.stream(latencies, commitCount / 4, commitCount).sorted().toArray();
    System.out.println(commitSeconds + " " + measured[measured.length / 2] + " "
        + measured[(int) (measured.length * 99L / 100)] + " " + readSeconds);
  }
}
