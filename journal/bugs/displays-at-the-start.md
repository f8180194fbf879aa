# The manual did not say that a display's address is fixed at the start

**Found by.** An independent tester (a model).

**How it showed.** A feed with one unknown display name, or a taken SBS port, exited with 2 before any output began. A display
whose name moved to another address got nothing more.

**Cause.** Names are looked up, and the port is bound, once, before the outputs start.

**Decision.** Both stay. A mistyped option should be refused at once, and not leave a feed that seems to run. [The
manual](../../docs/consumers.md#what-each-output-is-promised) now says both.

**Tests.** None, since the program has not changed.
