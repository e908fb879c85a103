import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import rwal.Client;
import rwal.ClientOptions;
import rwal.Cluster;
import rwal.Commit;
import rwal.LogInfo;
import rwal.LogOptions;
import rwal.Outcome;
import rwal.Position;
import rwal.Reader;
import rwal.ReaderOptions;
import rwal.RwalException;
import rwal.Writer;
import rwal.WriterOptions;

/** Executes the commands of tests/bindings/python_driver.py. */
public final class ConformanceDriver {
  private final Map<String, Writer> writers = new HashMap<>();
  private Cluster cluster;
  private Client client;

  private ConformanceDriver() {}

  private static String formatPosition(Position position) {
    return position.formatLogId() + ":" + position.lsn();
  }

  private static Position parsePosition(String text) {
    String[] fields = text.split(":");
    return new Position(Long.parseUnsignedLong(fields[0], 16), Long.parseLong(fields[1]));
  }

  private static String formatOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Confirmed confirmed) {
      return "confirmed " + formatPosition(confirmed.position());
    }
    return outcome instanceof Outcome.Unknown unknown
        ? "unknown " + unknown.commitId() : "refused " + ((Outcome.Refused) outcome).reason();
  }

  private static String joinTexts(Stream<String> texts) {
    return texts.collect(Collectors.joining(","));
  }

  private String readCommits(Position after, long toLsn, Duration timeout) throws InterruptedException {
    List<Commit> commits = new ArrayList<>();
    try (Reader reader = client.openReader(new ReaderOptions().setAfter(after).setToLsn(toLsn))) {
      while (!reader.isFinished()) {
        commits.addAll(reader.readCommits(timeout));
      }
    }
    return joinTexts(commits.stream().map(commit -> formatPosition(commit.getPosition()) + "="
        + commit.getRecords().stream().map(UTF_8::decode).collect(Collectors.joining("+"))));
  }

  private String execute(String command, Duration timeout, List<String> arguments) throws InterruptedException {
    String first = arguments.isEmpty() ? "" : arguments.get(0);
    switch (command) {
      case "connect" -> {
        ClientOptions options = new ClientOptions().setConfigPath(Path.of(first));
        if (arguments.size() > 1) {
          options.setTls(Path.of(arguments.get(1)), Path.of(arguments.get(2)), Path.of(arguments.get(3)));
        }
        cluster = Cluster.connect(options, timeout);
      }
      case "create" ->
          client = cluster.createLog(first, new LogOptions().setLogBudget(Long.parseLong(arguments.get(1))), timeout);
      case "open" -> client = cluster.openLog(first, timeout);
      case "logs" -> {
        return joinTexts(cluster.listLogs(timeout).stream().map((LogInfo log) ->
            log.logName() + "=" + new Position(log.logId(), 0).formatLogId() + "/" + log.replicas().size()));
      }
      case "writer" -> writers.put(first, client.openWriter(new WriterOptions().setName(arguments.get(1)), timeout));
      case "close" -> writers.get(first).close();
      case "commit" -> {
        List<ByteBuffer> records = arguments.stream().skip(1).map(UTF_8::encode).toList();
        return formatOutcome(writers.get(first).commitRecords(records, timeout));
      }
      case "pipeline" -> {
        List<CompletableFuture<Outcome>> futures = IntStream.range(1, arguments.size())
            .mapToObj(index -> writers.get(first).submitCommit(List.of(UTF_8.encode(arguments.get(index))), timeout))
            .toList();
        return joinTexts(futures.stream().map(future -> formatOutcome(future.join())));
      }
      case "reset" -> {
        return formatPosition(writers.get(first).reset(timeout));
      }
      case "resolve" -> {
        return formatOutcome(client.resolveCommit(first, parsePosition(arguments.get(1)).logId(), timeout));
      }
      case "end" -> {
        return formatPosition(client.getCommitPosition(timeout));
      }
      case "check" -> client.checkPosition(parsePosition(first), timeout);
      case "read" -> {
        return readCommits(parsePosition(first), Long.parseLong(arguments.get(1)), timeout);
      }
      case "checkpoint" -> client.advanceCheckpoint(first, parsePosition(arguments.get(1)), timeout);
      case "writer-checkpoint" ->
          writers.get(first).advanceCheckpoint(arguments.get(1), parsePosition(arguments.get(2)), timeout);
      case "remove" -> client.removeConsumer(first, timeout);
      case "consumers" -> {
        return joinTexts(client.listConsumers(timeout).entrySet().stream()
            .map(entry -> entry.getKey() + "=" + formatPosition(entry.getValue())));
      }
      case "active" -> {
        return client.getActiveInstance(first, timeout).map(active -> active.instance() + "@" + active.address())
            .orElse("none");
      }
      default -> throw new IllegalArgumentException("unknown command=" + command);
    }
    return "ok";
  }

  public static void main(String[] arguments) throws Exception {
    ConformanceDriver driver = new ConformanceDriver();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    PrintStream output = new PrintStream(System.out, true, UTF_8);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      List<String> fields = List.of(line.split("\t", -1));
      try {
        output.println(
            driver.execute(fields.get(0), Duration.ofMillis(Long.parseLong(fields.get(1))), fields.subList(2, fields.size())));
      } catch (RwalException exception) {
        output.println("error " + exception.getCode());
      }
    }
  }
}
