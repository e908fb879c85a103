package rwal;

import java.util.Locale;

/** The cause of an error, in the order of the numeric values of the C API. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  TOO_LARGE,
  OVERLOADED,
  LOG_FULL,
  UNAVAILABLE,
  WRITER_FENCED,
  PREDECESSOR_FAILED,
  OUTCOME_UNKNOWN,
  EXPIRED,
  TRIMMED,
  NOT_FOUND,
  ALREADY_EXISTS,
  PERMISSION_DENIED,
  LOG_MISMATCH,
  CORRUPTION,
  IO_ERROR,
  NO_SPACE,
  PROTOCOL_VIOLATION,
  UNSUPPORTED_VERSION,
  NOT_PRIMARY,
  GENERATION_CLOSED,
  CLOSED;

  private static final ErrorCode[] CODES = values();

  static ErrorCode fromStatus(int status) {
    return status >= 1 && status <= CODES.length ? CODES[status - 1] : PROTOCOL_VIOLATION;
  }

  int toStatus() {
    return ordinal() + 1;
  }

  /** Returns the name that the rwal command prints, for example "log_full". */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
