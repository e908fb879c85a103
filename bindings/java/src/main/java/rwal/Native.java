package rwal;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The functions of rwal/rwal.h. Pointers are longs, and timeouts are nanoseconds. */
final class Native {
  static {
    loadLibrary();
  }

  private Native() {}

  private static void loadLibrary() {
    String resource = "librwal_jni-" + System.getProperty("os.arch") + ".so";
    try (InputStream input = Native.class.getResourceAsStream(resource)) {
      if (input == null) {
        throw new UnsatisfiedLinkError("the rwal jar lacks resource=" + resource + "; build it on this architecture");
      }
      Path directory = Files.createTempDirectory("rwal").toAbsolutePath(); // Only its owner has access.
      Path library = directory.resolve(resource);
      try {
        Files.copy(input, library);
        System.load(library.toString());
      } finally {
        Files.deleteIfExists(library);
        Files.delete(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot extract " + resource + " into java.io.tmpdir", exception);
    }
  }

  // The native library calls these methods.

  private static byte[] encodeText(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new RwalException(ErrorCode.INVALID_ARGUMENT, "\"" + text.replace("\0", "\\0") + "\" has a null character");
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static String decodeText(byte[] text) {
    return new String(text, StandardCharsets.UTF_8);
  }

  private static void throwError(int status, String message) {
    throw new RwalException(ErrorCode.fromStatus(status), message);
  }

  private static Object createPosition(long logId, long lsn) {
    return new Position(logId, lsn);
  }

  private static Object createConfirmation(long logId, long lsn) {
    return new Outcome.Confirmed(new Position(logId, lsn));
  }

  /** {@code commitId} is null for a refusal. */
  private static Object createFailure(String commitId, int status, String message) {
    ErrorCode reason = ErrorCode.fromStatus(status);
    return commitId == null ? new Outcome.Refused(reason, message) : new Outcome.Unknown(commitId, reason, message);
  }

  private static Object createInstance(String instance, String address, long takeoverId) {
    return takeoverId == 0 ? null : new ActiveInstance(instance, address, takeoverId);
  }

  private static Object createLogInfo(String logName, long logId, Object[] replicas) {
    return new LogInfo(logName, logId, Arrays.stream(replicas).map(String.class::cast).toList());
  }

  private static Object createCommits(long logId, long[] headers, int[] recordOffsets, byte[] data) {
    return Commit.unpackCommits(logId, headers, recordOffsets, data);
  }

  private static void addConsumer(Map<String, Position> consumers, String name, long logId, long lsn) {
    consumers.put(name, new Position(logId, lsn));
  }

  static native long connectCluster(String[] options, long timeout);

  static native void closeCluster(long cluster);

  static native long openLog(long cluster, String logName, long timeout);

  static native long createLog(long cluster, String logName, String[] options, long timeout);

  static native Object[] listLogs(long cluster, long timeout);

  static native long connectClient(String[] options, long timeout);

  static native void closeClient(long client);

  static native long getLogId(long client, long timeout);

  static native long getCommitLsn(long client, long timeout);

  static native void checkPosition(long client, long logId, long lsn, long timeout);

  static native Outcome resolveCommit(long client, String commitId, long commitLogId, long logId, long timeout);

  static native void advanceCheckpoint(long client, String consumer, long logId, long lsn, long timeout);

  static native void submitCheckpoint(
      long client, String consumer, long logId, long lsn, long timeout, long queue, long tag);

  static native void removeConsumer(long client, String consumer, long timeout);

  static native void listConsumers(long client, long logId, long timeout, Map<String, Position> consumers);

  static native boolean isCheckpointRequested(long client);

  static native ActiveInstance getActiveInstance(long client, String engine, long timeout);

  static native ActiveInstance waitForInstanceChange(
      long client, String engine, String instance, String address, long takeoverId, long timeout);

  static native long openWriter(long client, String[] options, long timeout);

  static native void closeWriter(long writer);

  static native long getStartLsn(long writer);

  static native boolean trySubmitCommit(long writer, byte[] data, int[] sizes, long timeout, long queue, long tag);

  static native long resetWriter(long writer, long timeout);

  static native void advanceWriterCheckpoint(long writer, String consumer, long logId, long lsn, long timeout);

  /** {@code after} is null, or holds a log id and an lsn. */
  static native long openReader(long client, long[] after, String[] options);

  static native void closeReader(long reader);

  static native List<Commit> readCommits(long reader, long logId, long timeout);

  static native boolean isReaderFinished(long reader);

  static native long openCompletionQueue();

  /** Returns for each completion its tag, its lsn, and zero or the argument of {@link #convertFailure}. */
  static native long[] waitForCompletions(long queue);

  /** {@code outcome} is valid until the next {@link #waitForCompletions}. */
  static native Outcome convertFailure(long outcome);

  static native long createError(int status, String message);

  static native long retainObject(Object object);

  static native void releaseObject(long reference);

  static native long startEngineHost(long client, long adapter, String[] options);

  static native void stopEngineHost(long host);

  static native void closeEngineHost(long host);

  static native boolean followLog(long host, long timeout);

  static native void takeOver(long host);

  static native void keepActive(long host, long timeout);

  static native void checkEngineActive(long host);

  static native Position getEnginePosition(long host);

  static native void requestEngineCheckpoint(long host);

  static native void submitEngineCommit(long host, byte[] data, int[] sizes, long queue, long tag);

  static native void submitReadConfirmation(long host, long queue, long tag);
}
