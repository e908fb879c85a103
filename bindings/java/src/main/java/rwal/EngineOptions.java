package rwal;

import java.time.Duration;

/** Configures an {@link EngineHost}. */
public final class EngineOptions {
  final NamedOptions values = new NamedOptions();

  /** All instances share {@code name}. {@code instance} identifies this one's durable state across restarts. */
  public EngineOptions(String name, String instance) {
    values.setValue("name", name);
    values.setValue("instance", instance);
  }

  /** What {@link Client#getActiveInstance} returns while this instance is active. */
  public EngineOptions setAddress(String value) {
    values.setValue("address", value);
    return this;
  }

  /** Applies to each commit and request of the host. */
  public EngineOptions setTimeout(Duration value) {
    values.setValue("timeout", value);
    return this;
  }

  /** A following instance takes over after this long without {@link EngineHost#keepActive}. */
  public EngineOptions setLeaseTimeout(Duration value) {
    values.setValue("lease_timeout", value);
    return this;
  }

  public EngineOptions setCheckpointInterval(Duration value) {
    values.setValue("checkpoint_interval", value);
    return this;
  }

  /** Removes the consumer of another instance that stalls this long while the log fills. */
  public EngineOptions setEvictionTimeout(Duration value) {
    values.setValue("eviction_timeout", value);
    return this;
  }

  /** Lets an empty state start on a trimmed log. */
  public EngineOptions setIsNewEngine(boolean value) {
    values.setValue("is_new_engine", value);
    return this;
  }

  /** Selects the commits whose first record starts with it. Prefer one log for each engine. */
  public EngineOptions setCommitPrefix(String value) {
    values.setValue("commit_prefix", value);
    return this;
  }

  /** The prefix that the log has recorded, in order to change it. */
  public EngineOptions setPreviousCommitPrefix(String value) {
    values.setValue("previous_commit_prefix", value);
    return this;
  }
}
