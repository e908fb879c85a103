package rwal;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Appends commits, each at most once and in submission order, also across failovers. Thread-safe. */
public final class Writer implements AutoCloseable {
  private static final long BUFFER_RETRY_NANOSECONDS = 1_000_000;

  private final Handle handle;
  private final Position startPosition;

  Writer(long pointer, long logId) {
    handle = new Handle("writer", pointer, Native::closeWriter);
    startPosition = new Position(logId, Native.getStartLsn(pointer));
  }

  /** Returns the end of the log at the opening. No commit of an earlier holder of the name can appear above it. */
  public Position getStartPosition() {
    return startPosition;
  }

  /** The blocking form of {@link #submitCommit}. An interrupt after the submission gives an unknown outcome. */
  public Outcome commitRecords(List<ByteBuffer> records, Duration timeout) {
    return PendingOutcome.submitAndWait(() -> submitCommit(records, timeout));
  }

  /**
   * Copies the remaining bytes of {@code records}, and appends them atomically. Blocks only while the buffer is full.
   * The future cannot be cancelled, and has its outcome shortly after {@code timeout} at the latest. Its dependent
   * actions run on one thread for the whole process, and must not block.
   */
  public CompletableFuture<Outcome> submitCommit(List<ByteBuffer> records, Duration timeout) {
    PendingOutcome pending = new PendingOutcome(startPosition.logId());
    if (!handle.tryAcquire()) {
      return pending.refuse(ErrorCode.CLOSED, handle.describeClosure());
    }
    long tag = Dispatcher.addReceiver(pending);
    boolean isSubmitted = false;
    try {
      long deadline = Calls.computeDeadline(timeout);
      PackedRecords packed = PackedRecords.pack(records);
      if (packed == null) {
        return PackedRecords.refuseTooLarge(pending);
      }
      while (!trySubmit(packed, Calls.getRemainingNanoseconds(deadline), tag)) {
        LockSupport.parkNanos(BUFFER_RETRY_NANOSECONDS);
        if (handle.isClosed()) {
          return pending.refuse(ErrorCode.CLOSED, handle.describeClosure());
        }
        if (Thread.currentThread().isInterrupted()) {
          return pending.refuse(ErrorCode.OVERLOADED, "the thread was interrupted while the buffer was full");
        }
      }
      isSubmitted = true;
      return pending;
    } finally {
      if (!isSubmitted) {
        // The refusal of an empty commit makes a named writer refuse the successors of this one.
        Dispatcher.removeReceiver(tag);
        trySubmit(PackedRecords.EMPTY, 0, tag);
      }
      handle.release();
    }
  }

  private boolean trySubmit(PackedRecords packed, long timeout, long tag) {
    return Native.trySubmitCommit(handle.pointer, packed.data(), packed.sizes(), timeout, Dispatcher.QUEUE, tag);
  }

  /**
   * Lets a named writer commit again after a commit that was not confirmed. Makes the outcomes of all earlier commits
   * final, and returns the end of the log.
   */
  public Position reset(Duration timeout) {
    long lsn = handle.call(writer -> Native.resetWriter(writer, Calls.toNanoseconds(timeout)));
    return new Position(startPosition.logId(), lsn);
  }

  /** Like {@link Client#advanceCheckpoint}, but fails with WRITER_FENCED unless the writer holds its name. */
  public void advanceCheckpoint(String consumer, Position position, Duration timeout) {
    handle.run(writer -> Native.advanceWriterCheckpoint(
        writer, consumer, position.logId(), position.lsn(), Calls.toNanoseconds(timeout)));
  }

  /**
   * Later commits are refused with CLOSED. Submitted commits continue until their timeouts, and this call waits for
   * them unless another call of the writer is running.
   */
  @Override
  public void close() {
    handle.close();
  }
}
