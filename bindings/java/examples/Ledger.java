import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import rwal.Client;
import rwal.ClientOptions;
import rwal.Commit;
import rwal.Engine;
import rwal.EngineHost;
import rwal.EngineOptions;
import rwal.Outcome;
import rwal.Position;
import rwal.RwalException;

/**
 * A ledger of ten accounts. Usage: Ledger CONFIG LOG INSTANCE. It serves lines on a loopback port, which discovery
 * returns: "balances", and "transfer CLIENT SEQUENCE FROM TO AMOUNT". A client repeats a transfer, with the same
 * sequence number, until the answer is "ok" or "rejected".
 */
public final class Ledger implements Engine {
  private static final Pattern TRANSFER = Pattern.compile("transfer \\w{1,32} \\d{1,18} \\d \\d \\d{1,9}");

  private record Receipt(long sequence, String result) {}

  private final Path checkpointPath;
  private final Map<String, Receipt> receipts = new HashMap<>();
  private long[] balances = new long[10];
  private Position position = Position.START;

  private Ledger(Path checkpointPath) {
    this.checkpointPath = checkpointPath.toAbsolutePath();
    Arrays.fill(balances, 1000);
  }

  @Override
  public synchronized Position loadCheckpoint() throws IOException {
    if (Files.exists(checkpointPath)) {
      List<String[]> lines = Files.readAllLines(checkpointPath).stream().map(line -> line.split(" ")).toList();
      position = new Position(Long.parseUnsignedLong(lines.get(0)[0], 16), Long.parseLong(lines.get(0)[1]));
      balances = Arrays.stream(lines.get(1)).mapToLong(Long::parseLong).toArray();
      for (String[] fields : lines.subList(2, lines.size())) {
        receipts.put(fields[0], new Receipt(Long.parseLong(fields[1]), fields[2]));
      }
    }
    return position;
  }

  /** Every instance makes the same decision, because it depends only on the log. */
  @Override
  public synchronized void applyCommit(Commit commit) {
    String line = UTF_8.decode(commit.getRecords().get(0)).toString();
    if (!TRANSFER.matcher(line).matches()) {
      throw new IllegalArgumentException("record=" + line + " is not a transfer");
    }
    String[] fields = line.split(" ");
    long sequence = Long.parseLong(fields[2]);
    Receipt previous = receipts.get(fields[1]);
    if (previous == null || sequence > previous.sequence()) {
      int from = Integer.parseInt(fields[3]);
      long amount = Long.parseLong(fields[5]);
      boolean isCovered = balances[from] >= amount;
      if (isCovered) {
        balances[from] -= amount;
        balances[Integer.parseInt(fields[4])] += amount;
      }
      receipts.put(fields[1], new Receipt(sequence, isCovered ? "ok" : "rejected"));
    }
    position = commit.getPosition();
  }

  @Override
  public void saveCheckpoint(Position minPosition) throws IOException {
    Path temporaryPath = Path.of(checkpointPath + ".new");
    Files.writeString(temporaryPath, formatState(), CREATE, TRUNCATE_EXISTING, SYNC);
    Files.move(temporaryPath, checkpointPath, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(checkpointPath.getParent())) {
      directory.force(true);
    }
  }

  private synchronized String formatState() {
    StringBuilder text = new StringBuilder(position.formatLogId() + " " + position.lsn() + "\n" + formatBalances());
    receipts.forEach((client, receipt) -> text.append("\n" + client + " " + receipt.sequence() + " " + receipt.result()));
    return text.toString();
  }

  private synchronized String formatBalances() {
    return Arrays.stream(balances).mapToObj(Long::toString).collect(Collectors.joining(" "));
  }

  private synchronized String getResult(String client, long sequence) {
    Receipt receipt = receipts.get(client);
    return receipt.sequence() == sequence ? receipt.result() : "error the client has sent a later transfer";
  }

  private String handleRequest(EngineHost host, String line) {
    try {
      host.checkActive();
      if (line.equals("balances")) {
        host.confirmRead();
        return formatBalances();
      }
    } catch (RwalException exception) {
      return "error " + exception.getMessage();
    }
    if (!TRANSFER.matcher(line).matches()) {
      return "error expected \"balances\" or \"transfer CLIENT SEQUENCE FROM TO AMOUNT\"";
    }
    Outcome outcome = host.commitRecords(List.of(ByteBuffer.wrap(line.getBytes(UTF_8))));
    String[] fields = line.split(" ");
    return outcome instanceof Outcome.Confirmed ? getResult(fields[1], Long.parseLong(fields[2])) : "error " + outcome;
  }

  private void serveConnection(EngineHost host, Socket socket) {
    try (socket) {
      BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        socket.getOutputStream().write((handleRequest(host, line) + "\n").getBytes(UTF_8));
      }
    } catch (IOException exception) {
      System.err.println(exception);
    }
  }

  private void acceptConnections(EngineHost host, ServerSocket listener) {
    try {
      while (true) {
        Socket socket = listener.accept();
        startDaemon(() -> serveConnection(host, socket));
      }
    } catch (IOException exception) {
      System.err.println(exception);
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Duration timeout = Duration.ofSeconds(30);
    Ledger ledger = new Ledger(Path.of(arguments[2] + ".checkpoint"));
    ClientOptions clientOptions = new ClientOptions().setConfigPath(Path.of(arguments[0])).setLogName(arguments[1]);
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1"));
        Client client = Client.connect(clientOptions, timeout);
        EngineHost host = client.startEngineHost(ledger,
            new EngineOptions("ledger", arguments[2]).setTimeout(timeout)
                .setAddress("127.0.0.1:" + listener.getLocalPort()))) {
      startDaemon(() -> ledger.acceptConnections(host, listener));
      System.out.println("following");
      while (!host.followLog(timeout)) {
        continue;
      }
      System.out.println("active");
      while (true) {
        host.keepActive(timeout);
      }
    }
  }
}
