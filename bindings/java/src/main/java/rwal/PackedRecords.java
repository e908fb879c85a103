package rwal;

import java.nio.ByteBuffer;
import java.util.List;

/** A copy of the records of one commit, concatenated. */
record PackedRecords(byte[] data, int[] sizes) {
  static final PackedRecords EMPTY = new PackedRecords(new byte[0], new int[0]);
  /** Far above every limit of a log, and below that of an array. */
  static final long MAX_BYTES = 1 << 30;

  /** Returns null if the records exceed {@link #MAX_BYTES}. Leaves the positions of the buffers unchanged. */
  static PackedRecords pack(List<ByteBuffer> records) {
    int[] sizes = new int[records.size()];
    long byteCount = 0;
    int index = 0;
    for (ByteBuffer record : records) {
      sizes[index++] = record.remaining();
      byteCount += record.remaining();
    }
    if (byteCount > MAX_BYTES) {
      return null;
    }
    ByteBuffer data = ByteBuffer.allocate((int) byteCount);
    int offset = 0;
    index = 0;
    for (ByteBuffer record : records) {
      data.put(offset, record, record.position(), sizes[index]);
      offset += sizes[index++];
    }
    return new PackedRecords(data.array(), sizes);
  }

  static PendingOutcome refuseTooLarge(PendingOutcome pending) {
    return pending.refuse(ErrorCode.TOO_LARGE, "the records exceed max_bytes=" + MAX_BYTES);
  }
}
