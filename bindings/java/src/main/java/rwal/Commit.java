package rwal;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** An atomic group of records. It is immutable, and shares its memory with the commits of the same read. */
public final class Commit {
  private static final int HEADER_LENGTH = 3;

  private final Position position;
  private final long timeNanoseconds;
  private final ByteBuffer data;
  private final int[] recordOffsets;
  private final int firstRecordIndex;
  private final int recordCount;

  private Commit(long logId, long[] headers, int index, ByteBuffer data, int[] recordOffsets, int firstRecordIndex) {
    position = new Position(logId, headers[index * HEADER_LENGTH]);
    timeNanoseconds = headers[index * HEADER_LENGTH + 1];
    recordCount = (int) headers[index * HEADER_LENGTH + 2];
    this.data = data;
    this.recordOffsets = recordOffsets;
    this.firstRecordIndex = firstRecordIndex;
  }

  /**
   * {@code headers} has the lsn, the time and the record count of each commit. {@code recordOffsets} has the
   * start of each record in {@code data}, and then the end of the last.
   */
  static List<Commit> unpackCommits(long logId, long[] headers, int[] recordOffsets, byte[] data) {
    ByteBuffer buffer = ByteBuffer.wrap(data).asReadOnlyBuffer();
    Commit[] commits = new Commit[headers.length / HEADER_LENGTH];
    int recordIndex = 0;
    for (int index = 0; index < commits.length; ++index) {
      commits[index] = new Commit(logId, headers, index, buffer, recordOffsets, recordIndex);
      recordIndex += commits[index].recordCount;
    }
    return List.of(commits);
  }

  public Position getPosition() {
    return position;
  }

  /** Returns when the primary ordered the commit. Empty for an {@link Engine}, and for data of release 0.1. */
  public Optional<Instant> getTime() {
    return timeNanoseconds == 0 ? Optional.empty() : Optional.of(Instant.ofEpochSecond(0, timeNanoseconds));
  }

  /** Each access to an element returns a new read-only buffer. */
  public List<ByteBuffer> getRecords() {
    return new AbstractList<>() {
      @Override
      public ByteBuffer get(int index) {
        int recordIndex = firstRecordIndex + Objects.checkIndex(index, recordCount);
        return data.slice(recordOffsets[recordIndex], recordOffsets[recordIndex + 1] - recordOffsets[recordIndex]);
      }

      @Override
      public int size() {
        return recordCount;
      }
    };
  }
}
