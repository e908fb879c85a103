package rwal;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A connection to one log. Its writers, readers and engine hosts may outlive it. Thread-safe. A failed call throws
 * {@link RwalException}.
 */
public final class Client implements AutoCloseable {
  private final Handle handle;
  private final long logId;

  private Client(long pointer, long logId) {
    handle = new Handle("client", pointer, Native::closeClient);
    this.logId = logId;
  }

  static Client adopt(long pointer, long deadline) {
    try {
      return new Client(pointer, Native.getLogId(pointer, Calls.getRemainingNanoseconds(deadline)));
    } catch (RuntimeException exception) {
      Native.closeClient(pointer);
      throw exception;
    }
  }

  /** Connects to the log that {@code options} name. For many logs, use one {@link Cluster} instead. */
  public static Client connect(ClientOptions options, Duration timeout) {
    long deadline = Calls.computeDeadline(timeout);
    return adopt(Native.connectClient(options.values.toArray(), Calls.toNanoseconds(timeout)), deadline);
  }

  /** Returns the branch of every position of this client. After a fork its calls fail with LOG_MISMATCH. */
  public long getLogId() {
    return logId;
  }

  /** Opens an anonymous writer, or fences the previous holder of the name. */
  public Writer openWriter(WriterOptions options, Duration timeout) {
    String[] values = options.values.toArray();
    return new Writer(handle.call(client -> Native.openWriter(client, values, Calls.toNanoseconds(timeout))), logId);
  }

  /** Fails with LOG_MISMATCH if the start belongs to another branch. */
  public Reader openReader(ReaderOptions options) {
    long[] after = options.after == null ? null : new long[] {options.after.logId(), options.after.lsn()};
    return new Reader(handle.call(client -> Native.openReader(client, after, options.values.toArray())), logId);
  }

  /** Loads the checkpoint of {@code engine}, and applies the log through its current end. */
  public EngineHost startEngineHost(Engine engine, EngineOptions options) {
    return handle.call(client -> new EngineHost(client, logId, engine, options));
  }

  /** Returns the end of the log. Linearizable. */
  public Position getCommitPosition(Duration timeout) {
    return new Position(logId, handle.call(client -> Native.getCommitLsn(client, Calls.toNanoseconds(timeout))));
  }

  public CompletableFuture<Position> getCommitPositionAsync(Duration timeout) {
    return Calls.runInBackground(() -> getCommitPosition(timeout));
  }

  /** Fails with LOG_MISMATCH unless this log has the commits through {@code position}. */
  public void checkPosition(Position position, Duration timeout) {
    handle.run(client -> Native.checkPosition(client, position.logId(), position.lsn(), Calls.toNanoseconds(timeout)));
  }

  /**
   * Decides an unknown outcome. It stays unknown only with the reason EXPIRED. {@code commitLogId} is the {@link
   * #getLogId} of the client that has submitted the commit. If a fork may have lost the commit, the call fails with
   * LOG_MISMATCH.
   */
  public Outcome resolveCommit(String commitId, long commitLogId, Duration timeout) {
    return handle.call(
        client -> Native.resolveCommit(client, commitId, commitLogId, logId, Calls.toNanoseconds(timeout)));
  }

  public CompletableFuture<Outcome> resolveCommitAsync(String commitId, long commitLogId, Duration timeout) {
    return Calls.runInBackground(() -> resolveCommit(commitId, commitLogId, timeout));
  }

  /** Creates or advances {@code consumer}, which then needs no commit at or below {@code position}. */
  public void advanceCheckpoint(String consumer, Position position, Duration timeout) {
    long nanoseconds = Calls.toNanoseconds(timeout);
    handle.run(client -> Native.advanceCheckpoint(client, consumer, position.logId(), position.lsn(), nanoseconds));
  }

  /** Occupies no thread. */
  public CompletableFuture<Void> advanceCheckpointAsync(String consumer, Position position, Duration timeout) {
    PendingOutcome pending = new PendingOutcome(logId);
    long tag = Dispatcher.addReceiver(pending);
    try {
      handle.run(client -> Native.submitCheckpoint(
          client, consumer, position.logId(), position.lsn(), Calls.toNanoseconds(timeout), Dispatcher.QUEUE, tag));
    } catch (RuntimeException exception) {
      Dispatcher.removeReceiver(tag);
      return CompletableFuture.failedFuture(exception);
    }
    return pending.thenApply(PendingOutcome::throwIfFailed);
  }

  public void removeConsumer(String consumer, Duration timeout) {
    handle.run(client -> Native.removeConsumer(client, consumer, Calls.toNanoseconds(timeout)));
  }

  /** Returns the position of each consumer. */
  public Map<String, Position> listConsumers(Duration timeout) {
    Map<String, Position> consumers = new TreeMap<>();
    handle.run(client -> Native.listConsumers(client, logId, Calls.toNanoseconds(timeout), consumers));
    return consumers;
  }

  /** Returns true while consumers retain more than half of {@code log_budget}. Does not block. */
  public boolean isCheckpointRequested() {
    return handle.call(Native::isCheckpointRequested);
  }

  /** A paused instance counts as active until its lease ends. */
  public Optional<ActiveInstance> getActiveInstance(String engine, Duration timeout) {
    return Optional.ofNullable(
        handle.call(client -> Native.getActiveInstance(client, engine, Calls.toNanoseconds(timeout))));
  }

  /**
   * Returns the result of {@link #getActiveInstance} as soon as it differs from {@code previous}, or {@code previous}
   * after {@code timeout}. Continues through failovers and outages of the log.
   */
  public Optional<ActiveInstance> waitForInstanceChange(
      String engine, Optional<ActiveInstance> previous, Duration timeout) throws InterruptedException {
    ActiveInstance known = previous.orElse(new ActiveInstance("", "", 0));
    long deadline = Calls.computeDeadline(timeout);
    while (true) {
      long slice = Calls.getNextSlice(deadline);
      ActiveInstance active = handle.call(client -> Native.waitForInstanceChange(
          client, engine, known.instance(), known.address(), known.takeoverId(), slice));
      if (slice == 0 || !Objects.equals(active, previous.orElse(null))) {
        return Optional.ofNullable(active);
      }
    }
  }

  /** Later calls fail with CLOSED. Running calls continue. */
  @Override
  public void close() {
    handle.close();
  }
}
