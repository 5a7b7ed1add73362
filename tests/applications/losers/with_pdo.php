<?php
// PDO sends DEALLOCATE when a statement is freed, and looks neither at its answer nor at COMMIT's tag.
$db = new PDO('pgsql:', null, null, [PDO::ATTR_ERRMODE => PDO::ERRMODE_EXCEPTION]);
try {
    $db->beginTransaction();
    $db->prepare('UPDATE seat SET buyer = ?')->execute(['ann']);
    $book = $db->prepare('INSERT INTO booking VALUES (?)');
    $book->execute([1]);
    echo "ready\n";
    fgets(STDIN);
    $book = null;
    $db->commit();
    echo "confirmed\n";
} catch (PDOException $error) {
    echo $error->errorInfo[0], "\n";
}
