"""Reads and writes the objects of backups."""

from fedlabel.operations.backup.archive import Archive, open_location
from fedlabel.operations.backup.encryption import read_cipher
from fedlabel.services.worker.storage import SegmentStorage
from fedlabel.storage.node.checked_files import write_checked_file


def find_decrypted_objects(config, location, patterns):
    """Return the directories of the objects whose plaintext has one of `patterns`."""
    objects = open_location(location)
    cipher = read_cipher(config, objects, None)
    return {
        name.partition("/")[0]
        for name in objects.list_objects()
        if name.endswith(".enc")
        and any(map(bytes(cipher.decrypt_object(name, objects.read_object(name))).count, patterns))
    }


def write_plain_backup(config, location, output_directory):
    """Write the backup at `location` as release 0.3.0 did."""
    archive = Archive(location, read_cipher(config, open_location(location), None))
    snapshot, storage = archive.read_snapshot(), SegmentStorage(output_directory)
    for name in snapshot.list_file_names():
        storage.write(name, [archive.read_segment(name).buffer])
    write_checked_file(output_directory / "snapshot.bin", snapshot)
