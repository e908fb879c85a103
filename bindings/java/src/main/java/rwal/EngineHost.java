package rwal;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Runs one instance of an engine: recovery, following, takeover, fencing and checkpoints. At most one instance of a
 * name is active, that is, able to commit. Thread-safe.
 */
public final class EngineHost implements AutoCloseable {
  private final Handle handle;
  private final long logId;

  EngineHost(long client, long logId, Engine engine, EngineOptions options) {
    long adapter = Native.retainObject(new EngineAdapter(Objects.requireNonNull(engine, "engine")));
    long pointer;
    try {
      pointer = Native.startEngineHost(client, adapter, options.values.toArray());
    } catch (RuntimeException exception) {
      Native.releaseObject(adapter);
      throw exception;
    }
    handle = new Handle("engine host", pointer, host -> {
      Native.closeEngineHost(host);
      Native.releaseObject(adapter);
    });
    this.logId = logId;
  }

  /**
   * Applies the commits of the active instance, and takes over when its lease ends. Returns true once this instance is
   * active, or false after {@code timeout}. Continues through outages of the log.
   */
  public boolean followLog(Duration timeout) throws InterruptedException {
    long deadline = Calls.computeDeadline(timeout);
    do {
      long slice = Calls.getNextSlice(deadline);
      if (handle.call(host -> Native.followLog(host, slice))) {
        return true;
      }
    } while (Calls.getRemainingNanoseconds(deadline) > 0);
    return false;
  }

  /** Makes this instance active now, and fences the previous one even if it is alive. */
  public void takeOver() {
    handle.run(Native::takeOver);
  }

  /**
   * Renews the lease, and repairs the writer after a failed commit, for {@code duration}. Call it again within a
   * quarter of the lease timeout. Fails only if the instance cannot continue, for example with WRITER_FENCED.
   */
  public void keepActive(Duration duration) throws InterruptedException {
    long deadline = Calls.computeDeadline(duration);
    do {
      long slice = Calls.getNextSlice(deadline);
      handle.run(host -> Native.keepActive(host, slice));
    } while (Calls.getRemainingNanoseconds(deadline) > 0);
  }

  /**
   * Fails unless this instance is active. The message names the active one. It must succeed before the first commit or
   * read, which would otherwise end the host.
   */
  public void checkActive() {
    handle.run(Native::checkEngineActive);
  }

  /** The blocking form of {@link #submitCommit}. */
  public Outcome commitRecords(List<ByteBuffer> records) {
    return PendingOutcome.submitAndWait(() -> submitCommit(records));
  }

  /**
   * Commits {@code records}. The outcome is confirmed once the engine has applied them. If the log does not answer, the
   * host keeps resolving it. Pending commits are independent: each may fail alone, and a retry may reorder them. The
   * call blocks, for at most half of the host's timeout, while the engine lags. The future has the rules of {@link
   * Writer#submitCommit}.
   */
  public CompletableFuture<Outcome> submitCommit(List<ByteBuffer> records) {
    PackedRecords packed = PackedRecords.pack(records);
    if (packed == null) {
      return PackedRecords.refuseTooLarge(new PendingOutcome(logId));
    }
    return submitOperation(
        tag -> Native.submitEngineCommit(handle.pointer, packed.data(), packed.sizes(), Dispatcher.QUEUE, tag));
  }

  /** Makes a read linearizable: afterwards the state has every commit that was confirmed before the call. */
  public void confirmRead() {
    PendingOutcome.throwIfFailed(PendingOutcome.submitAndWait(this::submitReadConfirmation));
  }

  public CompletableFuture<Void> confirmReadAsync() {
    return submitReadConfirmation().thenApply(PendingOutcome::throwIfFailed);
  }

  private PendingOutcome submitReadConfirmation() {
    return submitOperation(tag -> Native.submitReadConfirmation(handle.pointer, Dispatcher.QUEUE, tag));
  }

  private PendingOutcome submitOperation(LongConsumer submit) {
    PendingOutcome pending = new PendingOutcome(logId);
    if (!handle.tryAcquire()) {
      return pending.refuse(ErrorCode.CLOSED, handle.describeClosure());
    }
    try {
      submit.accept(Dispatcher.addReceiver(pending));
      return pending;
    } finally {
      handle.release();
    }
  }

  /** Starts a checkpoint without waiting for it. */
  public void requestCheckpoint() {
    handle.run(Native::requestEngineCheckpoint);
  }

  /** Returns the position of the engine's state. */
  public Position getPosition() {
    return handle.call(Native::getEnginePosition);
  }

  /**
   * Waits for the submitted commits, lets a following instance take over, and saves a final checkpoint. No method of
   * the engine runs afterwards.
   */
  @Override
  public void close() {
    if (!handle.tryAcquire()) {
      return;
    }
    try {
      Native.stopEngineHost(handle.pointer);
    } finally {
      handle.release();
      handle.close();
    }
  }
}
