# Unfinished uploads filled the memory

**Found by** an independent tester (a model): `stress/partial_uploads_fill_memory`.

**How it showed.** 500 connections that each held back the last byte of an upload grew a node by 590 MB.

**Cause.** The bound counted only whole messages.

**Fix.** A thread holds 64 MiB of long unfinished messages and unread receipts. Beyond that it closes such connections, the stalled ones first.

**Test.** `NodePort.UnfinishedUploadsAreBoundedTogether`.

**Cost.** Over 64 uploads of the largest size at once on one thread cost some their connection.
