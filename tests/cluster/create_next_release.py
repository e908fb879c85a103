"""Writes the source files that differ in a hypothetical next release, for test_rolling_upgrade.py.

That release supports one more format_version, writes one more field in every tagged struct, and writes
checkpoints as a new control record once the log has its format_version.

Usage: create_next_release.py SOURCE_DIRECTORY OUTPUT_DIRECTORY
"""

import re
import sys
from pathlib import Path

NEXT_RECORD = """struct NextCheckpointRecord : CheckpointRecord {
  NextCheckpointRecord() = default;
  explicit NextCheckpointRecord(const CheckpointRecord& record) : CheckpointRecord(record) {}
};
"""
NEXT_RECORD_SCHEMA = """template <>
struct TaggedFields<NextCheckpointRecord> : TaggedFields<CheckpointRecord> {};
"""
NEXT_RECORD_SELECTION = """const auto* checkpoint = std::get_if<CheckpointRecord>(&record);
  const bool is_converted = checkpoint != nullptr && tail_.format_version == kMaxFormatVersion;
  builder_.add_control_record(is_converted ? ControlRecord(NextCheckpointRecord(*checkpoint)) : record);"""

# A pattern and its replacement for each file. No existing type changes its size or layout, so object files
# that do not encode or use these definitions are shared with the current release.
EDITS = {
    "format/format_version.h": (r"kMaxFormatVersion = \d+", r"\g<0> + 1"),
    "format/tagged_codec.h": (r"codec_traits::visit_fields\(\s*value, \[this\]",
                              r'writer_.add_string(2047, "next-field");\g<0>'),
    "format/control_record.h": (r"(using ControlRecord =[^;]*)>;",
                                rf"{NEXT_RECORD}\1, NextCheckpointRecord>;"),
    "format/record_schema.h": (r"RWAL_DEFINE_TYPES\(ControlRecord,",
                               rf"{NEXT_RECORD_SCHEMA}\g<0> (2047, NextCheckpointRecord),"),
    "replica/service/sequencer.cpp": (r"builder_\.add_control_record\(record\);(?=\s+\+\+record_count_)",
                                      NEXT_RECORD_SELECTION),
}


def write_edited_files(source_directory, output_directory):
    for name, (pattern, replacement) in EDITS.items():
        text, match_count = re.subn(pattern, replacement, (source_directory / name).read_text())
        if match_count != 1:
            sys.exit(f"file={name} has match_count={match_count} for pattern={pattern}, expected 1")
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (output_directory / name).write_text(text)


if __name__ == "__main__":
    write_edited_files(*map(Path, sys.argv[1:]))
