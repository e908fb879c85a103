package rwal;

/** A failed call. A commit does not throw it, but returns an {@link Outcome}. */
public final class RwalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public RwalException(ErrorCode code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
