package rwal;

import java.util.List;

/** Receives the callbacks of the native host. Each returns zero, or a native error. */
record EngineAdapter(Engine engine) {
  long loadCheckpoint(long[] output) {
    try {
      Position position = engine.loadCheckpoint();
      output[0] = position.logId();
      output[1] = position.lsn();
      return 0;
    } catch (Throwable exception) {
      return createError("", exception);
    }
  }

  long applyCommits(List<Commit> commits) {
    for (Commit commit : commits) {
      try {
        engine.applyCommit(commit);
      } catch (Throwable exception) {
        return createError("lsn=" + commit.getPosition().lsn() + ": ", exception);
      }
    }
    return 0;
  }

  long saveCheckpoint(long logId, long lsn) {
    try {
      engine.saveCheckpoint(new Position(logId, lsn));
      return 0;
    } catch (Throwable exception) {
      return createError("", exception);
    }
  }

  void reportWarning(String message) {
    engine.reportWarning(message);
  }

  private static long createError(String prefix, Throwable exception) {
    ErrorCode code = exception instanceof RwalException error ? error.getCode() : ErrorCode.IO_ERROR;
    return Native.createError(code.toStatus(), (prefix + exception).replace('\0', ' '));
  }
}
