import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.function.Executable;
import rwal.ActiveInstance;
import rwal.Client;
import rwal.ClientOptions;
import rwal.Cluster;
import rwal.Commit;
import rwal.Engine;
import rwal.EngineHost;
import rwal.EngineOptions;
import rwal.ErrorCode;
import rwal.LogOptions;
import rwal.Outcome;
import rwal.Position;
import rwal.Reader;
import rwal.ReaderOptions;
import rwal.RwalException;
import rwal.Writer;
import rwal.WriterOptions;

/** Tests what is specific to Java. RWAL_CONFIG names the configuration of a cluster from `rwal dev`. */
final class ClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Path CONFIG_PATH = Path.of(System.getenv("RWAL_CONFIG"));
  private static final int BUFFER_BYTES = 32 << 20;

  private Client client;
  private Writer writer;

  private static final class ListEngine implements Engine {
    final List<String> records = new CopyOnWriteArrayList<>();
    volatile Position savedPosition;

    @Override
    public Position loadCheckpoint() {
      return Position.START;
    }

    @Override
    public void applyCommit(Commit commit) {
      String record = UTF_8.decode(commit.getRecords().get(0)).toString();
      if (record.equals("invalid")) {
        throw new RwalException(ErrorCode.CORRUPTION, "the record is invalid");
      }
      records.add(record);
    }

    @Override
    public void saveCheckpoint(Position position) {
      savedPosition = position;
    }
  }

  @BeforeEach
  void createLog(TestInfo test) {
    ClientOptions options = new ClientOptions().setConfigPath(CONFIG_PATH).setMaxBufferedBytes(BUFFER_BYTES);
    try (Cluster cluster = Cluster.connect(options, TIMEOUT)) {
      client = cluster.createLog("java-" + Integer.toHexString(test.getDisplayName().hashCode()), new LogOptions(), TIMEOUT);
    }
    writer = client.openWriter(new WriterOptions(), TIMEOUT);
  }

  @AfterEach
  void closeLog() {
    client.close();
    writer.close();
  }

  private static List<ByteBuffer> encodeRecord(String text) {
    return List.of(UTF_8.encode(text));
  }

  private static RwalException assertFails(ErrorCode expectedCode, Executable call) {
    RwalException exception = assertThrows(RwalException.class, call);
    assertEquals(expectedCode, exception.getCode(), exception.getMessage());
    return exception;
  }

  private static ErrorCode getRefusalReason(Outcome outcome) {
    return assertInstanceOf(Outcome.Refused.class, outcome).reason();
  }

  private static void signalNodes(String signal) throws Exception {
    for (String node : List.of("n1", "n2", "n3")) {
      String pid = Files.readString(CONFIG_PATH.resolveSibling(node + ".pid")).strip();
      assertEquals(0, new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid).start().waitFor());
      while (signal.equals("STOP") && !isProcessStopped(pid)) {
        Thread.sleep(1);
      }
    }
  }

  /** Threads keep running until one of them takes the signal. */
  private static boolean isProcessStopped(String pid) throws Exception {
    try (Stream<Path> tasks = Files.list(Path.of("/proc", pid, "task"))) {
      for (Path task : tasks.toList()) {
        if (!Files.readString(task.resolve("stat")).contains(") T ")) {
          return false;
        }
      }
      return true;
    } catch (IOException exception) {
      return false; // A thread has ended.
    }
  }

  private static long countThreads() throws Exception {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      return tasks.count();
    }
  }

  private EngineHost startHost(Engine engine, String instance) {
    EngineOptions options = new EngineOptions("list", instance).setAddress("at-" + instance);
    return client.startEngineHost(engine, options.setTimeout(TIMEOUT).setLeaseTimeout(TIMEOUT));
  }

  @Test
  void commitsTheRemainingBytesOfEachKindOfBuffer() throws Exception {
    ByteBuffer direct = ByteBuffer.allocateDirect(4).put(new byte[] {9, 0, -1, 9}).position(1).limit(3);
    List<ByteBuffer> records = List.of(direct, ByteBuffer.allocate(0), UTF_8.encode("text").asReadOnlyBuffer());
    assertEquals(new Outcome.Confirmed(new Position(client.getLogId(), 1)), writer.commitRecords(records, TIMEOUT));
    assertEquals(1, direct.position());
    try (Reader reader = client.openReader(new ReaderOptions().setFromTime(Instant.parse("2020-01-01T00:00:00.5Z")))) {
      Commit commit = reader.readCommitsAsync(TIMEOUT).get().get(0);
      assertEquals(records, commit.getRecords());
      assertTrue(commit.getTime().isPresent());
    }
  }

  @Test
  void eachErrorBelongsToItsCall() {
    IntStream.range(0, 5000).parallel().forEach(index -> {
      String commitId = "\uD83C\uDFB2-" + index + "-x";
      String message = assertFails(ErrorCode.INVALID_ARGUMENT, () -> client.resolveCommit(commitId, 0, TIMEOUT)).getMessage();
      assertTrue(message.contains(commitId), message);
    });
  }

  @Test
  void pendingCommitsUseNoThreadAndSurviveCancellation() throws Exception {
    writer.commitRecords(encodeRecord("first"), TIMEOUT);
    long threadCount = countThreads();
    List<CompletableFuture<Outcome>> futures = new ArrayList<>();
    signalNodes("STOP");
    try {
      for (int index = 0; index < 2000; ++index) {
        futures.add(writer.submitCommit(encodeRecord("pending"), TIMEOUT));
      }
      assertTrue(countThreads() < threadCount + 100);
      assertFalse(futures.get(1999).cancel(true));
      Thread.currentThread().interrupt();
      assertInstanceOf(Outcome.Unknown.class, writer.commitRecords(encodeRecord("interrupted"), TIMEOUT));
      assertTrue(Thread.interrupted());
      futures.add(futures.get(1999).thenApply(outcome -> writer.commitRecords(encodeRecord("blocking"), TIMEOUT)));
    } finally {
      signalNodes("CONT");
    }
    assertInstanceOf(IllegalStateException.class, assertThrows(CompletionException.class, futures.get(2000)::join).getCause());
    for (int index = 0; index < 2000; ++index) {
      assertEquals(new Outcome.Confirmed(new Position(client.getLogId(), index + 2)), futures.get(index).get());
    }
  }

  @Test
  void namedWriterRefusesTheSuccessorsOfACommitThatTheBindingRejects() {
    try (Writer named = client.openWriter(new WriterOptions().setName("named"), TIMEOUT)) {
      assertFails(ErrorCode.INVALID_ARGUMENT, () -> named.submitCommit(encodeRecord("a"), Duration.ofSeconds(-1)));
      assertEquals(ErrorCode.PREDECESSOR_FAILED, getRefusalReason(named.commitRecords(encodeRecord("b"), TIMEOUT)));
      assertEquals(new Position(client.getLogId(), 0), named.reset(TIMEOUT));
    }
  }

  @Test
  void closingEndsRunningCalls() throws Exception {
    Reader reader = client.openReader(new ReaderOptions());
    CompletableFuture<List<Commit>> read = CompletableFuture.supplyAsync(() -> {
      while (true) {
        reader.readCommitsAsync(Duration.ofDays(1)).join();
      }
    }, task -> new Thread(task).start());
    CompletableFuture<Outcome> commits = CompletableFuture.supplyAsync(() -> {
      Outcome outcome;
      do {
        outcome = writer.commitRecords(encodeRecord("loop"), TIMEOUT);
      } while (outcome instanceof Outcome.Confirmed);
      return outcome;
    }, task -> new Thread(task).start());
    while (client.getCommitPosition(TIMEOUT).lsn() < 10) {
      Thread.sleep(1);
    }
    writer.close();
    client.close();
    assertEquals(ErrorCode.CLOSED, getRefusalReason(commits.get()));
    reader.close();
    assertEquals(ErrorCode.CLOSED, ((RwalException) assertThrows(CompletionException.class, read::join).getCause()).getCode());
    assertFails(ErrorCode.CLOSED, () -> client.getCommitPosition(TIMEOUT));
  }

  @Test
  void asynchronousCheckpointReportsItsResult() throws Exception {
    Position position = ((Outcome.Confirmed) writer.commitRecords(encodeRecord("a"), TIMEOUT)).position();
    client.advanceCheckpointAsync("consumer", position, TIMEOUT).get();
    assertEquals(Map.of("consumer", position), client.listConsumers(TIMEOUT));
    CompletableFuture<Void> invalid = client.advanceCheckpointAsync("consumer", new Position(0, 1), TIMEOUT);
    assertInstanceOf(RwalException.class, assertThrows(CompletionException.class, invalid::join).getCause());
  }

  @Test
  void takeoverFencesTheActiveHost() throws Exception {
    ListEngine firstEngine = new ListEngine();
    ListEngine secondEngine = new ListEngine();
    try (EngineHost first = startHost(firstEngine, "a"); EngineHost second = startHost(secondEngine, "b")) {
      first.takeOver();
      assertInstanceOf(Outcome.Confirmed.class, first.commitRecords(encodeRecord("1")));
      assertEquals(List.of("1"), firstEngine.records);
      assertFalse(second.followLog(Duration.ZERO));
      assertFails(ErrorCode.UNAVAILABLE, second::checkActive);
      second.takeOver();
      second.keepActive(Duration.ZERO);
      Optional<ActiveInstance> active = Optional.empty();
      while (active.isEmpty() || !active.get().address().equals("at-b")) {
        active = client.waitForInstanceChange("list", active, TIMEOUT);
      }
      assertFails(ErrorCode.WRITER_FENCED, first::confirmRead);
      assertEquals(ErrorCode.WRITER_FENCED, getRefusalReason(first.commitRecords(encodeRecord("lost"))));
      assertEquals(new Outcome.Confirmed(new Position(client.getLogId(), 2)), second.submitCommit(encodeRecord("2")).get());
      second.confirmReadAsync().get();
      assertEquals(new Position(client.getLogId(), 2), second.getPosition());
    }
    assertEquals(List.of("1", "2"), secondEngine.records);
    assertEquals(new Position(client.getLogId(), 2), secondEngine.savedPosition);
  }

  @Test
  void exceptionOfAnEngineEndsItsHost() {
    writer.commitRecords(encodeRecord("invalid"), TIMEOUT);
    String message = assertFails(ErrorCode.CORRUPTION, () -> startHost(new ListEngine(), "a")).getMessage();
    assertTrue(message.contains("lsn=1") && message.contains("the record is invalid"), message);
  }
}
