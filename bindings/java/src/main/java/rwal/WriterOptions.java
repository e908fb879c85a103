package rwal;

import java.time.Duration;

/** Configures a writer. By default it is anonymous. */
public final class WriterOptions {
  final NamedOptions values = new NamedOptions();

  /** Opening a name fences its previous holder. */
  public WriterOptions setName(String value) {
    values.setValue("name", value);
    return this;
  }

  /** If true, a full buffer refuses a commit instead of blocking the caller. */
  public WriterOptions setRefusesWhenBufferFull(boolean value) {
    values.setValue("refuses_when_buffer_full", value);
    return this;
  }

  /** No buffered commit expires within this time after the writer's last confirmation. */
  public WriterOptions setProgressTimeout(Duration value) {
    values.setValue("progress_timeout", value);
    return this;
  }
}
