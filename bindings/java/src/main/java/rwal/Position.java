package rwal;

/**
 * Identifies a commit. A recovery or a restore starts a branch with a new {@code logId}, which reuses lsns.
 */
public record Position(long logId, long lsn) {
  /** Precedes the first commit of every log. */
  public static final Position START = new Position(0, 0);

  /** Returns the 16 hexadecimal digits that the rwal command accepts. */
  public String formatLogId() {
    return String.format("%016x", logId);
  }

  @Override
  public String toString() {
    return "log_id=" + formatLogId() + " lsn=" + lsn;
  }
}
