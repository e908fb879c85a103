package rwal;

/**
 * A state machine that an {@link EngineHost} keeps equal to the log. An exception ends the host, with the code of an
 * {@link RwalException} or with IO_ERROR. A method must not call the host.
 */
public interface Engine {
  /** Loads the durable state and returns its position, which is {@link Position#START} for an empty state. */
  Position loadCheckpoint() throws Exception;

  /** Called in lsn order, once for each commit, by one thread at a time. A call that throws must change nothing. */
  void applyCommit(Commit commit) throws Exception;

  /**
   * Makes a state at or after {@code position} durable, atomically with the position of the last commit that the state
   * includes. Runs concurrently with {@link #applyCommit}.
   */
  void saveCheckpoint(Position position) throws Exception;

  /** Receives each failure that the host retries in the background. */
  default void reportWarning(String message) {
    System.getLogger("rwal").log(System.Logger.Level.WARNING, message);
  }
}
