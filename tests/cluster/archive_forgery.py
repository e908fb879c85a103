"""Edits an archive directory with one log, and recomputes every checksum, digest and key."""

import runpy
import struct
from hashlib import sha256

from deployment import SOURCE_DIRECTORY

AUDITOR_SCRIPT = SOURCE_DIRECTORY / "scripts/verify-archive"
parse_message, get_field, read_envelope, read_batches = (
    runpy.run_path(str(AUDITOR_SCRIPT))[name]
    for name in ("parse_message", "get_field", "read_envelope", "read_batches"))

# Each schema maps the numbers of the fields that are messages to their schemas.
POINT = {1: {}}
EXTENT = {1: POINT, 2: {}, 3: {}, 4: POINT}
SCHEMAS = {b"RWALARCH": {2: POINT, 3: {1: POINT}, 4: {2: POINT}, 5: EXTENT, 6: {}},
           b"RWALMARK": {2: {2: {}, 4: {1: POINT, 2: EXTENT}}},
           b"RWALMETA": {1: {}, 2: {}}}


def compute_crc32c(content):
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value // 128)


def encode_message(fields):
    return b"".join(encode_varint(8 * number) + encode_varint(value) if isinstance(value, int)
                    else encode_varint(8 * number + 2) + encode_varint(len(value)) + value
                    for number, values in fields.items() for value in values)


def write_envelope(path, magic, value, body):
    content = (struct.pack("<II", 2, len(value)) + value).ljust(500, b"\0")
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(magic + struct.pack("<I", compute_crc32c(content)) + content + body)


def edit_envelope(path, edit):
    _, value, body = read_envelope(path)
    write_envelope(path, path.read_bytes()[:8], edit(value), body.read())


def list_altered_messages(message, schema, generator):
    """Yields `message` with each of its nested fields changed, removed and repeated with another value."""
    fields = parse_message(message)
    for number, values in fields.items():
        for index, value in enumerate(values):
            if number in schema:
                replacements = list(list_altered_messages(value, schema[number], generator))
            elif isinstance(value, int):
                replacements = [new % 2**64 for new in (value + 1, value - 1, value + 3, value // 2, -1)]
            else:
                replacements = [generator.randbytes(len(value))]
            repetition = [value, generator.choice(replacements)]
            for replacement in [[], repetition] + [[new] for new in replacements]:
                yield encode_message(fields | {number: values[:index] + replacement + values[index + 1:]})


def alter_field(path, generator):
    schema = SCHEMAS[path.read_bytes()[:8]]
    edit_envelope(path, lambda value: generator.choice(list(list_altered_messages(value, schema, generator))))


def list_data_objects(directory):
    return sorted(directory.glob("*/data/**/*.batch-*"))


def get_batch_index(batch):
    return struct.unpack_from("<Q", batch, 32)[0]


def update_checksums(batch):
    covered, offset = batch[4:80], 80
    while offset < len(batch):
        size, _, commit_count = struct.unpack_from("<IIQ", batch, offset)
        start = offset + 40
        content = b"" if commit_count else batch[start:start + size]
        for _ in range(commit_count):
            end = start + 8 + struct.unpack_from("<I", batch, start + 4)[0]
            struct.pack_into("<I", batch, start, compute_crc32c(batch[start + 4:end]))
            content, start = content + batch[start:start + 4], end
        struct.pack_into("<I", batch, offset + 4, compute_crc32c(content))
        covered += batch[offset:offset + 40]
        offset += 40 + size
    struct.pack_into("<I", batch, 0, compute_crc32c(covered))


def link_batch(batch, previous_point):
    """Makes `batch` the successor of `previous_point`, and returns the point at its end."""
    struct.pack_into("<I", batch, 12, get_field(previous_point, 1, 5))
    update_checksums(batch)
    checksum, commit_count, epoch, index, lsn, offset, unix_time = struct.unpack_from("<I16xIQQQQ8xQ", batch)
    position = {1: [epoch], 2: [index], 3: [lsn + commit_count - 1], 4: [offset + len(batch)], 5: [checksum]}
    digest = sha256(get_field(previous_point, 2) + sha256(batch).digest()).digest()
    return encode_message({1: [encode_message(position)], 2: [digest], 3: [unix_time]})


def delete_object(directory, path):
    for key in list(directory.glob(f"*/**/*.{path.name.split('.', 1)[1]}")):
        key.unlink()


def write_object(directory, header, end_point, body):
    header[3] = [encode_message({1: [end_point], 2: [len(body)], 3: [compute_crc32c(body)], 4: [0]})]
    first_index, first_lsn = (get_field(header[2][0], 1, number) + 1 for number in (2, 3))
    last_index, last_lsn = (get_field(end_point, 1, number) for number in (2, 3))
    name = (f"lsn-{first_lsn:020}-{last_lsn:020}.batch-{first_index:020}-{last_index:020}"
            f".{get_field(end_point, 2)[:8].hex()}.00000000")
    log_directory = directory / f"{header[1][0]:016x}"
    write_envelope(log_directory / f"data/00000000/000/000/000/{last_lsn:03}.{name}", b"RWALARCH",
                   encode_message(header), body)
    (log_directory / f"index/00000000/000/000/000/{last_index:03}.{name}").touch()


def rewrite_batches(directory, edit):
    """Replaces each batch with the result of `edit`, which has the same size."""
    points = {}

    def get_new_point(point):
        return points.get(get_field(point, 1, 2), point)

    for path in list_data_objects(directory):
        header = parse_message(read_envelope(path)[1])
        point, body = get_new_point(header[2][0]), b""
        header[2] = [point]
        header[4] = [encode_message({1: [get_field(link, 1)], 2: [get_new_point(get_field(link, 2))]})
                     for link in header[4]]
        for batch in (bytearray(edit(batch)) for batch in read_batches(path)):
            point = points[get_batch_index(batch)] = link_batch(batch, point)
            body += batch
        delete_object(directory, path)
        write_object(directory, header, point, body)


def forge_expiry(directory, object_count):
    """Deletes the first `object_count` objects, and appends a batch that records their expiry."""
    paths = list_data_objects(directory)
    expired = get_field(read_envelope(paths[object_count - 1])[1], 3, 1)
    header = parse_message(read_envelope(paths[-1])[1])
    head = get_field(header[3][-1], 1)
    epoch, index, lsn, offset = (get_field(head, 1, number) for number in (1, 2, 3, 4))
    record = encode_message({18: [encode_message({1: [expired]})]})
    batch = bytearray(struct.pack("<4xII4xI4xQQQQ8xQ8xI36x", 2, 120 + len(record), 1, epoch, index + 1,
                                  lsn + 1, offset, get_field(head, 3), len(record)) + record)
    header[2] = [head]
    header[4].append(encode_message({1: [get_field(header[4][-1], 1) + 1], 2: [head]}))
    header[5] = [encode_message(parse_message(header[5][0]) | {1: [expired]})]
    write_object(directory, header, link_batch(batch, head), bytes(batch))
    for path in paths[:object_count]:
        delete_object(directory, path)


def add_time_run(path):
    """States that the object's last batch starts a run with the time of the first run."""
    *_, batch = read_batches(path)
    index, lsn = struct.unpack_from("<QQ", batch, 32)
    edit_envelope(path, lambda header: header + encode_message(
        {6: [encode_message({1: [index], 2: [lsn], 3: [get_field(header, 6, 3)]})]}))
