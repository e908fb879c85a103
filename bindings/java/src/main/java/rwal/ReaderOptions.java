package rwal;

import java.time.Instant;
import java.util.Objects;

/** Configures a reader. By default it starts at the first retained commit and follows the tail. */
public final class ReaderOptions {
  final NamedOptions values = new NamedOptions();
  Position after;

  /** Starts after the last commit that the caller has applied. */
  public ReaderOptions setAfter(Position position) {
    after = Objects.requireNonNull(position, "position");
    return this;
  }

  /** Starts at the first commit with this time or a later one. Excludes {@link #setAfter}. */
  public ReaderOptions setFromTime(Instant value) {
    values.setValue("from_time", value);
    return this;
  }

  /** The last lsn to return. */
  public ReaderOptions setToLsn(long value) {
    values.setValue("to_lsn", value);
    return this;
  }

  /** Reads from this node only. */
  public ReaderOptions setNode(String value) {
    values.setValue("node", value);
    return this;
  }
}
