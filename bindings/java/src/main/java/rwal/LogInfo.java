package rwal;

import java.util.List;

/** One log of a cluster. {@code replicas} holds the names of nodes. */
public record LogInfo(String logName, long logId, List<String> replicas) {}
