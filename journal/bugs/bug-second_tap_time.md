# A capture that spans many collected files takes longer (not fixed)

**Found by** an independent tester (a model). A second tap's capture began before 1,000 collected files of its directory and spanned them. It took 3.5 to 4.0 s instead of 0.1 s. The counts were exact.

**Cause.** Since 14ba22c, `InputResumer::check_later_inputs` lists the directory and reads each spanned file whole, so the time grows with their number and total size.

**Cost.** This is the cost of refusing a filtered copy that begins before its original. Any spanned file can be that original, so comparing fewer would let packets count twice. A capture in another directory is not compared.
