package rwal;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** The future of one native operation. */
final class PendingOutcome extends CompletableFuture<Outcome> {
  private final long logId;

  PendingOutcome(long logId) {
    this.logId = logId;
  }

  /** Returns an unknown outcome, and keeps the interrupt status, if the thread is interrupted while it waits. */
  static Outcome submitAndWait(Supplier<CompletableFuture<Outcome>> submit) {
    Dispatcher.checkBlockingAllowed();
    CompletableFuture<Outcome> future = submit.get();
    try {
      return future.isDone() ? future.join() : future.get();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return new Outcome.Unknown("", ErrorCode.OUTCOME_UNKNOWN, "the thread was interrupted after the submission");
    } catch (ExecutionException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** For an operation that is not a commit. */
  static Void throwIfFailed(Outcome outcome) {
    if (outcome instanceof Outcome.Refused refused) {
      throw new RwalException(refused.reason(), refused.message());
    }
    if (outcome instanceof Outcome.Unknown unknown) {
      throw new RwalException(unknown.reason(), unknown.message());
    }
    return null;
  }

  PendingOutcome refuse(ErrorCode reason, String message) {
    complete(new Outcome.Refused(reason, message));
    return this;
  }

  void confirm(long lsn) {
    complete(new Outcome.Confirmed(new Position(logId, lsn)));
  }

  /** A submitted commit cannot be withdrawn, so the future still receives its outcome. */
  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return false;
  }
}
