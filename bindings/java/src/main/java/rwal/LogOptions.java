package rwal;

/** Configures a new log. */
public final class LogOptions {
  final NamedOptions values = new NamedOptions();

  /** Limits the bytes of each replica. The default is the setting of the nodes. */
  public LogOptions setLogBudget(long value) {
    values.setValue("log_budget", value);
    return this;
  }

  public LogOptions setPrimaryRack(String value) {
    values.setValue("primary_rack", value);
    return this;
  }
}
