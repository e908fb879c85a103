package rwal;

/** The instance of an engine that can commit. {@code takeoverId} differs for each takeover. */
public record ActiveInstance(String instance, String address, long takeoverId) {}
