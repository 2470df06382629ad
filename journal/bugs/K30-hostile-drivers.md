# K30. Hostile drivers can stop others from saving

**Status:** open

Eight can fill the pool for short uploads. With t liars, an upload that only t+1 honest members hold stalls each batch.
No fix has been tried. Only the case of long uploads has a test (H9).
