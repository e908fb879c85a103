package rwal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The options that have been set, as text. The native library validates them when they are used. */
final class NamedOptions {
  private final Map<String, List<String>> values = new LinkedHashMap<>();

  void setValue(String name, Object value) {
    String text = value instanceof Duration duration ? duration.toNanos() + "ns" : value.toString();
    setValues(name, List.of(text));
  }

  void setValues(String name, List<String> texts) {
    values.put(name, List.copyOf(texts));
  }

  /** Returns names and values, alternately. */
  String[] toArray() {
    List<String> pairs = new ArrayList<>();
    values.forEach((name, texts) -> texts.forEach(text -> pairs.addAll(List.of(name, text))));
    return pairs.toArray(String[]::new);
  }
}
