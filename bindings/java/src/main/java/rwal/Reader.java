package rwal;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Streams committed commits in lsn order, without gaps, and follows the tail. Concurrent reads receive different
 * commits.
 */
public final class Reader implements AutoCloseable {
  private final Handle handle;
  private final long logId;
  private final Lock lock = new ReentrantLock(true);

  Reader(long pointer, long logId) {
    handle = new Handle("reader", pointer, Native::closeReader);
    this.logId = logId;
  }

  /**
   * Returns the next commits. The result is empty if nothing is committed within {@code timeout}, or if the reader is
   * finished. The call can be repeated after UNAVAILABLE and OVERLOADED.
   */
  public List<Commit> readCommits(Duration timeout) throws InterruptedException {
    long deadline = Calls.computeDeadline(timeout);
    while (true) {
      long slice = Calls.getNextSlice(deadline);
      lock.lockInterruptibly();
      try {
        List<Commit> commits = handle.call(reader -> Native.readCommits(reader, logId, slice));
        if (!commits.isEmpty() || Calls.getRemainingNanoseconds(deadline) == 0 || isFinished()) {
          return commits;
        }
      } catch (RwalException exception) {
        boolean isTimeout = exception.getCode() == ErrorCode.UNAVAILABLE || exception.getCode() == ErrorCode.OVERLOADED;
        if (!isTimeout || Calls.getRemainingNanoseconds(deadline) == 0) {
          throw exception;
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Runs {@link #readCommits} on a background thread. A future that is cancelled loses its commits. */
  public CompletableFuture<List<Commit>> readCommitsAsync(Duration timeout) {
    return Calls.runInBackground(() -> {
      try {
        return readCommits(timeout);
      } catch (InterruptedException exception) {
        throw new CompletionException(exception);
      }
    });
  }

  /** Returns true once the reader has returned every commit through {@link ReaderOptions#setToLsn}. */
  public boolean isFinished() {
    lock.lock();
    try {
      return handle.call(Native::isReaderFinished);
    } finally {
      lock.unlock();
    }
  }

  /** Running and later reads fail with CLOSED. */
  @Override
  public void close() {
    handle.close();
  }
}
