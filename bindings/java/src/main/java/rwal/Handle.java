package rwal;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** Owns a native object, and frees it once it is closed and no call uses it. */
final class Handle {
  final long pointer;
  private final String kind;
  private final LongConsumer destructor;
  /** Twice the number of calls, plus one once closed. */
  private final AtomicLong state = new AtomicLong();

  Handle(String kind, long pointer, LongConsumer destructor) {
    this.kind = kind;
    this.pointer = pointer;
    this.destructor = destructor;
  }

  boolean isClosed() {
    return state.get() % 2 == 1;
  }

  String describeClosure() {
    return "the " + kind + " is closed";
  }

  boolean tryAcquire() {
    return state.getAndUpdate(value -> value % 2 == 1 ? value : value + 2) % 2 == 0;
  }

  void release() {
    if (state.addAndGet(-2) == 1) {
      Calls.EXECUTOR.execute(() -> destructor.accept(pointer)); // Freeing a writer waits for its outcomes.
    }
  }

  <T> T call(LongFunction<T> function) {
    if (!tryAcquire()) {
      throw new RwalException(ErrorCode.CLOSED, describeClosure());
    }
    try {
      return function.apply(pointer);
    } finally {
      release();
    }
  }

  void run(LongConsumer function) {
    call(acquired -> {
      function.accept(acquired);
      return null;
    });
  }

  void close() {
    if (state.getAndUpdate(value -> value | 1) == 0) {
      destructor.accept(pointer);
    }
  }
}
