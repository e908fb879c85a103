package rwal;

import java.time.Duration;
import java.util.List;

/**
 * A connection to all logs of a cluster. Its clients share its threads, connections and buffer, and may outlive
 * it. Thread-safe.
 */
public final class Cluster implements AutoCloseable {
  private final Handle handle;

  private Cluster(long pointer) {
    handle = new Handle("cluster", pointer, Native::closeCluster);
  }

  /** Returns once one node has answered. */
  public static Cluster connect(ClientOptions options, Duration timeout) {
    return new Cluster(Native.connectCluster(options.values.toArray(), Calls.toNanoseconds(timeout)));
  }

  /** Fails with NOT_FOUND if the cluster has no such log that the certificate covers. */
  public Client openLog(String logName, Duration timeout) {
    long deadline = Calls.computeDeadline(timeout);
    return Client.adopt(
        handle.call(cluster -> Native.openLog(cluster, logName, Calls.toNanoseconds(timeout))), deadline);
  }

  /** Creates and opens a log, and returns once it is writable. It can be repeated with the same options. */
  public Client createLog(String logName, LogOptions options, Duration timeout) {
    long deadline = Calls.computeDeadline(timeout);
    String[] values = options.values.toArray();
    return Client.adopt(
        handle.call(cluster -> Native.createLog(cluster, logName, values, Calls.toNanoseconds(timeout))), deadline);
  }

  /** Returns the logs that the certificate covers, ordered by name. */
  public List<LogInfo> listLogs(Duration timeout) {
    Object[] logs = handle.call(cluster -> Native.listLogs(cluster, Calls.toNanoseconds(timeout)));
    return List.of(logs).stream().map(LogInfo.class::cast).toList();
  }

  /** Later calls fail with CLOSED. Running calls continue. */
  @Override
  public void close() {
    handle.close();
  }
}
