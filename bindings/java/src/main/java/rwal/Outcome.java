package rwal;

/** The single result of a commit. */
public sealed interface Outcome {
  /** The commit is durable on the primary and on a standby. */
  record Confirmed(Position position) implements Outcome {}

  /** The commit is not in the log, and never will be. */
  record Refused(ErrorCode reason, String message) implements Outcome {}

  /**
   * The commit may be in the log. {@link Client#resolveCommit} decides it. {@code commitId} is empty for an
   * engine host's commit, and if the waiting thread was interrupted.
   */
  record Unknown(String commitId, ErrorCode reason, String message) implements Outcome {}
}
