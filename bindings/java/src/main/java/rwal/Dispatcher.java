package rwal;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Delivers the completions of the whole process, on one daemon thread. */
final class Dispatcher {
  static final long QUEUE = Native.openCompletionQueue();
  private static final int ENTRY_LENGTH = 3;
  private static final Map<Long, PendingOutcome> RECEIVERS = new ConcurrentHashMap<>();
  private static final AtomicLong LAST_TAG = new AtomicLong();
  private static final Thread THREAD = Calls.createDaemon(Dispatcher::deliverCompletions, "rwal-completions");

  static {
    THREAD.start();
  }

  private Dispatcher() {}

  static long addReceiver(PendingOutcome receiver) {
    long tag = LAST_TAG.incrementAndGet();
    RECEIVERS.put(tag, receiver);
    return tag;
  }

  static void removeReceiver(long tag) {
    RECEIVERS.remove(tag);
  }

  /** A wait for a completion on the thread that delivers it would never end. */
  static void checkBlockingAllowed() {
    if (Thread.currentThread() == THREAD) {
      throw new IllegalStateException("a dependent action of an rwal future made a blocking call");
    }
  }

  private static void deliverCompletions() {
    while (true) {
      long[] entries = Native.waitForCompletions(QUEUE);
      for (int index = 0; index < entries.length; index += ENTRY_LENGTH) {
        PendingOutcome receiver = RECEIVERS.remove(entries[index]);
        if (receiver == null) {
          continue;
        }
        if (entries[index + 2] == 0) {
          receiver.confirm(entries[index + 1]);
        } else {
          receiver.complete(Native.convertFailure(entries[index + 2]));
        }
        Thread.interrupted(); // A dependent action must not affect the next one.
      }
    }
  }
}
