package rwal;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Configures a connection. An option that is set overrides the file at {@code configPath}. */
public final class ClientOptions {
  final NamedOptions values = new NamedOptions();

  /** HOST:PORT of one or more nodes. */
  public ClientOptions setServers(List<String> servers) {
    values.setValues("server", servers);
    return this;
  }

  /** The PEM files for mutual TLS. */
  public ClientOptions setTls(Path caFile, Path certificateFile, Path keyFile) {
    values.setValue("tls_ca_file", caFile);
    values.setValue("tls_certificate_file", certificateFile);
    values.setValue("tls_key_file", keyFile);
    return this;
  }

  /** The path of a cluster configuration file. */
  public ClientOptions setConfigPath(Path value) {
    values.setValue("config_path", value);
    return this;
  }

  /** Lists the revoked certificates of nodes. */
  public ClientOptions setDenyListFile(Path value) {
    values.setValue("deny_list_file", value);
    return this;
  }

  /** Selects the log of {@link Client#connect}. */
  public ClientOptions setLogName(String value) {
    values.setValue("log_name", value);
    return this;
  }

  /** The number of network threads. The default is 1. */
  public ClientOptions setThreadCount(int value) {
    values.setValue("thread_count", value);
    return this;
  }

  /** Limits the commits that have no outcome yet. The default is 256 MiB. */
  public ClientOptions setMaxBufferedBytes(long value) {
    values.setValue("max_buffered_bytes", value);
    return this;
  }

  public ClientOptions setConnectionsPerThread(int value) {
    values.setValue("connections_per_thread", value);
    return this;
  }

  public ClientOptions setCoalescingInterval(Duration value) {
    values.setValue("coalescing_interval", value);
    return this;
  }

  public ClientOptions setPollDuration(Duration value) {
    values.setValue("poll_duration", value);
    return this;
  }
}
