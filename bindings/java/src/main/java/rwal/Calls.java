package rwal;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Timeouts and background threads for the calls of the native library. */
final class Calls {
  /** The longest time for which a wait in the native library does not check for an interrupt. */
  static final long POLL_NANOSECONDS = 50_000_000;
  static final Executor EXECUTOR = Executors.newCachedThreadPool(task -> createDaemon(task, "rwal-call"));
  private static final Duration MAX_TIMEOUT = Duration.ofDays(10_000);

  private Calls() {}

  static Thread createDaemon(Runnable task, String name) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  static <T> CompletableFuture<T> runInBackground(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, EXECUTOR);
  }

  static long toNanoseconds(Duration timeout) {
    if (timeout.isNegative()) {
      throw new RwalException(ErrorCode.INVALID_ARGUMENT, "timeout=" + timeout + " is negative");
    }
    return (timeout.compareTo(MAX_TIMEOUT) < 0 ? timeout : MAX_TIMEOUT).toNanos();
  }

  static long computeDeadline(Duration timeout) {
    return System.nanoTime() + toNanoseconds(timeout);
  }

  static long getRemainingNanoseconds(long deadline) {
    return Math.max(0, deadline - System.nanoTime());
  }

  /** Returns the timeout of the next native call of an interruptible wait. */
  static long getNextSlice(long deadline) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    return Math.min(POLL_NANOSECONDS, getRemainingNanoseconds(deadline));
  }
}
