package rwal;

import java.nio.ByteBuffer;
import java.util.List;

/** A copy of the records of one commit, concatenated at the start of {@code data}. */
record PackedRecords(byte[] data, int[] sizes) {
  static final PackedRecords EMPTY = new PackedRecords(new byte[0], new int[0]);
  /** Far above every limit of a log, and below that of an array. */
  static final long MAX_BYTES = 1 << 30;
  private static final int MAX_REUSED_BYTES = 64 << 10;
  /** A new array for each commit would be most of a writer's garbage. */
  private static final ThreadLocal<byte[]> REUSED_DATA = ThreadLocal.withInitial(() -> EMPTY.data);

  /**
   * The result is valid until this thread's next call, or null if the records exceed {@link #MAX_BYTES}. Leaves the
   * positions of the buffers unchanged.
   */
  static PackedRecords pack(List<ByteBuffer> list) {
    ByteBuffer[] records = list.toArray(new ByteBuffer[0]);
    int[] sizes = new int[records.length];
    long byteCount = 0;
    int index = 0;
    for (ByteBuffer record : records) {
      sizes[index++] = record.remaining();
      byteCount += record.remaining();
    }
    if (byteCount > MAX_BYTES) {
      return null;
    }
    byte[] data = REUSED_DATA.get();
    if (data.length < byteCount) {
      data = new byte[(int) byteCount];
      if (byteCount <= MAX_REUSED_BYTES) {
        REUSED_DATA.set(data);
      }
    }
    int offset = 0;
    index = 0;
    for (ByteBuffer record : records) {
      record.get(record.position(), data, offset, sizes[index]);
      offset += sizes[index++];
    }
    return new PackedRecords(data, sizes);
  }

  static PendingOutcome refuseTooLarge(PendingOutcome pending) {
    return pending.refuse(ErrorCode.TOO_LARGE, "the records exceed max_bytes=" + MAX_BYTES);
  }
}
