# Two loops of a convoy wrote one block's memory at once

- **Found by:** ThreadSanitizer, once `stencil.Streams` had deferred steps again.
- **Showed:** reports of races on a draft's values and marks. Every test passed, since such a convoy is void and its loops run again one by one.
- **Cause:** pending writes were kept by launch number, which a convoy's members share. After a wrong guess that two loops are independent, both wrote one draft, and one counted its marks meanwhile.
- **Fix:** each member has pending writes of its own.
- **Tests:** `stencil.Streams.*` under that sanitizer gave five reports without the fix, and none with it.
- **Cost:** a second draft of such a block, until the convoy is dropped.
